package harbor.lab.bench.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.lab.bench.clients.VenuePlan.Place;
import harbor.lab.json.BadFile;
import harbor.lab.json.JsonFiles;
import harbor.room.Refused;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A crowd on servers and phones that somebody else starts, and may break: see docs/load-test.md.
 * Every key follows from the plan's seed, so its venue is for nothing but this.
 */
public final class VenueBenchmark {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String PLAN = "plan.json";
  private static final String MADE_AT = "made-at";

  /** After the organiser's. */
  private static final int FIRST_BADGE = 2;

  final VenuePlan plan;
  final Premises premises;
  private final long madeAt;

  /** Opens a folder that {@link #make} has filled. */
  public VenueBenchmark(Path folder) throws IOException, Refused {
    plan = VenuePlan.read(folder.resolve(PLAN));
    madeAt = JSON.readValue(folder.resolve(MADE_AT).toFile(), Long.class);
    premises = new Premises(folder, plan.rooms(), new Random(plan.seed()), madeAt);
  }

  /** Makes a folder with all that the nodes and the shares need. */
  public static void make(Path planFile, Path folder)
      throws IOException, InterruptedException, Refused {
    VenuePlan plan = VenuePlan.read(planFile);
    Files.createDirectory(folder);
    Files.copy(planFile, folder.resolve(PLAN));
    JSON.writeValue(folder.resolve(MADE_AT).toFile(), System.currentTimeMillis());
    VenueBenchmark venue = new VenueBenchmark(folder);
    venue.premises.writeEvents();
    venue.premises.certify();

    int next = plan.firstPersonOf(plan.shares().size());
    for (int i = 0; i < plan.homes().size(); i++)
      venue.write("home-" + i, venue.badge(next++, Role.HOME));
    for (int i = 0; i < plan.gateways().size(); i++)
      venue.write("gateway-" + i, venue.badge(next++, Role.GATEWAY));
    for (int share : plan.sharesAt(Place.PHONE))
      for (int i = 0; i < plan.shares().get(share).people(); i++)
        venue.write(VenuePlan.phoneName(share, i), venue.badgeOf(plan.firstPersonOf(share) + i));
  }

  /** Writes three days of talk into nodes' folders. It is the same on every machine. */
  public void fill(List<Path> folders, int messages) throws IOException, Refused {
    if (!premises.reserve(plan.badges(), messages))
      throw new BadFile("the crowd leaves too few badges for those who said so much");
    // A timetable draws from its premises, as the stored talk does.
    Timetable timetable = new Timetable(plan, new VenueBenchmark(premises.folder).premises);
    if (timetable.removed().size() > Premises.authorsOf(messages))
      throw new BadFile("the plan bans and erases more people than say so many messages");
    if (plan.pages() == null) premises.fill(folders, messages);
    else premises.fill(folders, messages, new CrowdsPast(this, timetable, madeAt));
  }

  private void write(String node, PrintedBadge badge) throws IOException {
    Files.writeString(premises.folder.resolve(node + ".badge"), badge.code());
  }

  PrintedBadge badgeOf(int person) {
    return badge(person, Role.ATTENDEE);
  }

  static UserId userOf(int index) {
    return new UserId(FIRST_BADGE + index);
  }

  private PrintedBadge badge(int index, Role role) {
    int number = userOf(index).number();
    return premises.issue(number, role, new Random(plan.seed() + ((long) number << 24)));
  }

  /**
   * @param startMillis when all shares begin, in Unix time
   * @param backup the command that makes one on this machine; empty if this share makes none
   */
  public void play(
      int share,
      long startMillis,
      @Nullable LongSupplier cueMillis,
      List<String> backup,
      Path record,
      PrintWriter out)
      throws IOException, InterruptedException {
    if (share < 0 || share >= plan.shares().size())
      throw new BadFile("the plan has no share " + share);
    long startNanos = nanosAt(startMillis);
    LongSupplier cue = cueMillis == null ? null : () -> nanosAt(cueMillis.getAsLong());
    try (OutputStream file = JsonFiles.write(record);
        ShareCrowd crowd = new ShareCrowd(this, share, backup, out)) {
      JSON.writeValue(file, crowd.play(startNanos, cue));
    }
  }

  private static long nanosAt(long unixMillis) {
    return System.nanoTime() + MILLISECONDS.toNanos(unixMillis - System.currentTimeMillis());
  }

  /** Prints the figures, and returns whether every promise held. */
  public boolean check(List<Path> files, Set<String> lost, PrintWriter out) throws IOException {
    VenueVerdict verdict = judge(files, lost);
    verdict.print(out);
    return verdict.faults.isEmpty();
  }

  VenueVerdict judge(List<Path> files, Set<String> lost) throws IOException {
    List<ShareRecord> records = new ArrayList<>();
    for (Path each : files) {
      try (InputStream file = JsonFiles.read(each)) {
        records.add(JSON.readValue(file, ShareRecord.class));
      }
    }
    List<Integer> given = records.stream().map(ShareRecord::share).sorted().toList();
    if (!given.equals(IntStream.range(0, plan.shares().size()).boxed().toList()))
      throw new BadFile(
          "each of the "
              + plan.shares().size()
              + " shares needs one record, but these are of "
              + given);

    return new VenueVerdict(plan, premises.keynote, records, lost);
  }
}
