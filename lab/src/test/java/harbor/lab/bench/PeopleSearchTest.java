package harbor.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.time.Micros;
import harbor.node.store.MemoryStore;
import harbor.room.identity.UserId;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A phone that holds only its own rooms can still find anyone, to write to them privately. */
class PeopleSearchTest {
  private static final Past PAST = new Past(600, 40_000);

  @ParameterizedTest
  @EnumSource
  void someoneIsFoundThroughTwoStrangers(Link.Mode mode) {
    Visit visit =
        new Visit(PAST, PAST.people.get(599), new MemoryStore(), new Visit.Hall(mode, 2, 0), 1);
    visit.pass(30 * Micros.SECOND);
    List<UserId> unknown =
        PAST.people.stream().map(each -> each.user()).filter(user -> !knows(visit, user)).toList();
    UserId sought = unknown.get(unknown.size() / 2);
    visit.resident.tell(
        replica ->
            replica
                .searches()
                .findPeopleBy((term, limit) -> term.equals("zoe") ? List.of(sought) : List.of()));

    visit.visitor.tell(replica -> replica.searches().seekPeople("zoe"));
    visit.pass(20 * Micros.SECOND);

    assertThat(knows(visit, sought)).isTrue();
  }

  private static boolean knows(Visit visit, UserId user) {
    return visit.visitor.replica.history().displayName(user) != null;
  }
}
