package harbor.android.bluetooth;

import static org.assertj.core.api.Assertions.assertThat;

import android.bluetooth.BluetoothGattCharacteristic;
import android.bluetooth.BluetoothGattService;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.util.HexFormat;
import java.util.UUID;
import org.junit.Test;

/** The radio keeps to docs/bluetooth-vectors.json, to which BluezIT holds the one for Linux. */
public class VectorsTest extends TwoRadios {
  private final JsonNode vectors;

  public VectorsTest() throws IOException {
    vectors = new ObjectMapper().readTree(new File("../docs/bluetooth-vectors.json"));
  }

  @Test
  public void aPresence() {
    start();
    ana.radio.advertise(bytes("/presence/presence"), 250);
    air.pass(1_000);

    assertThat(ana.chip.advertisements())
        .singleElement()
        .satisfies(
            packet ->
                assertThat(packet)
                    .hasSize(31)
                    .containsSequence(bytes("/presence/serviceField"))
                    .containsSequence(bytes("/presence/dataField")));
    assertThat(ben.presences).last().isEqualTo(bytes("/presence/presence"));
  }

  @Test
  public void aBroadcast() {
    ana.chip.extendedAdvertising = true;
    ben.chip.extendedAdvertising = true;
    start();
    ana.radio.broadcast(bytes("/broadcast/frame"));
    air.pass(100);

    assertThat(ana.chip.advertisements()).contains(bytes("/broadcast/dataField"));
    assertThat(ben.overheard).contains(bytes("/broadcast/frame"));
  }

  @Test
  public void theGattService() {
    BluetoothGattService service = GattProfile.service();

    assertThat(service.getUuid()).isEqualTo(uuid("/gatt/service"));
    assertThat(service.getCharacteristic(uuid("/gatt/fromCaller")).getProperties())
        .isEqualTo(
            BluetoothGattCharacteristic.PROPERTY_WRITE
                | BluetoothGattCharacteristic.PROPERTY_WRITE_NO_RESPONSE);
    assertThat(service.getCharacteristic(uuid("/gatt/toCaller")).getProperties())
        .isEqualTo(BluetoothGattCharacteristic.PROPERTY_NOTIFY);
  }

  private byte[] bytes(String pointer) {
    return HexFormat.of().parseHex(vectors.at(pointer).asText());
  }

  private UUID uuid(String pointer) {
    return UUID.fromString(vectors.at(pointer).asText());
  }
}
