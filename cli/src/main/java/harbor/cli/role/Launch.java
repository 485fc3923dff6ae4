package harbor.cli.role;

import harbor.matrix.http.ServedCertificate;
import harbor.node.folder.DataFolder;
import harbor.room.event.Device;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What is settled when a node's process starts, however often it then opens a store.
 *
 * @param https null for plain HTTP
 * @param stop completes when the process is told to stop
 */
record Launch(
    DataFolder folder,
    Device device,
    boolean hasRunBefore,
    @Nullable ServedCertificate https,
    CompletableFuture<?> stop) {}
