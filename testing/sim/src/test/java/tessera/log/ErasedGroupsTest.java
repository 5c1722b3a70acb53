package tessera.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.discovery.DeletedGroups;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.store.Tombstone;
import tessera.group.store.TombstoneStore;

/** Tests what a server remembers of the groups that it has erased from its log. */
final class ErasedGroupsTest {
  private static final GroupId FIRST = new GroupId(1);
  private static final GroupId SECOND = new GroupId(2);
  private static final GroupId LIVING = new GroupId(3);

  private final LogFixture rig = new LogFixture(1, LogSettings.small());

  @Test
  void aDeletionIsRememberedAfterItsSegmentIsReclaimed() {
    var deleted = new DeletedGroups(rig.log);
    deleted.add(FIRST, 20);
    for (int index = 1; rig.disk.segments().contains(0L) || index == 1; index++) {
      assertThat(index).as("records written to reclaim the first segment").isLessThan(10_000);
      rig.history(0).append(index, new byte[500]);
      rig.sync();
    }
    deleted.add(SECOND, 10);
    rig.sync();

    rig.restart();

    var recovered = new DeletedGroups(rig.log);
    assertThat(List.of(FIRST, SECOND, LIVING))
        .filteredOn(recovered::contains)
        .containsExactly(FIRST, SECOND);
    assertThat(recovered.directorySeq()).isEqualTo(20);
  }

  @Test
  void aGroupThatIsOpenedAgainKeepsThePromiseOfTheErasedReplica() {
    var roster = new Roster(List.of(new ServerId("A")));
    var last = new Tombstone(roster, 7, 9);
    var tombstones = new TombstoneStore(rig.log);

    tombstones.onForgotten(FIRST, last);

    assertThat(tombstones.of(FIRST, roster)).isEqualTo(last);
    assertThat(tombstones.of(LIVING, roster)).isEqualTo(new Tombstone(roster, 0, 0));
  }
}
