package tessera.group.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;

/** Tests the bound on a donor's memory, and that every fetch gets its turn. */
class DonationQueueTest {
  private static final int LIMIT = 8_000;
  private static final int SMALL = 100;
  private static final int LARGE = 50_000;

  private final MemoryBudget memory = new MemoryBudget(2 * LIMIT);
  private final DonationQueue queue = new DonationQueue(LIMIT, Integer.MAX_VALUE, memory);
  private final List<Fetch> begun = new ArrayList<>();

  @Test
  void receiversThatTakeNothingKeepToTheLimitAndDoNotShutOutAnother() {
    for (int i = 0; i < 20_000; i++) {
      new Fetch("slow" + i % 20, SMALL);
    }
    queue.run();
    assertThat(queue.bytes()).isEqualTo(LIMIT);

    var other = new Fetch("other", SMALL);
    queue.run();

    assertThat(begun).endsWith(other);
  }

  @Test
  void aLargeSnapshotHoldsUpNeitherItsReceiversOtherGroupsNorAnotherReceiver() {
    var first = new Fetch("slow", LARGE);
    var second = new Fetch("slow", LARGE);
    var small = new Fetch("slow", SMALL);
    var other = new Fetch("other", LARGE);
    queue.run();
    assertThat(begun).containsExactlyInAnyOrder(first, small, other);

    first.ticket.close();
    queue.run();

    assertThat(begun).endsWith(second);
  }

  @Test
  void whileMemoryIsShortAReceiverGetsNoResponseBesideASnapshotWithinTheLimit() {
    memory.add(LIMIT / 2);
    var snapshot = new Fetch("slow", LIMIT / 2);
    var small = new Fetch("slow", SMALL);
    queue.run();
    assertThat(begun).containsExactly(snapshot);

    snapshot.ticket.close();
    queue.run();

    assertThat(begun).endsWith(small);
  }

  @Test
  void theSlotsForLargeSnapshotsGoRoundTheReceivers() {
    for (int i = 0; i < 40; i++) {
      new Fetch("s" + i % 4, LARGE);
    }

    for (int sent = 0; sent < 40; sent++) {
      queue.run();
      assertThat(queue.bytes()).isBetween((long) LARGE, 2L * LARGE);
      begun.get(sent).ticket.close();
    }

    assertThat(begun.subList(0, 4)).extracting(fetch -> fetch.server).doesNotHaveDuplicates();
    assertThat(queue.bytes()).isZero();
  }

  @Test
  void aFetchForWhichAClientWaitsGoesAhead() {
    for (int i = 0; i < 100; i++) {
      new Fetch("slow", SMALL);
    }
    var awaited = new Fetch("slow", SMALL);
    queue.run();

    awaited.ticket.raisePriority();
    begun.get(0).ticket.close();
    queue.run();

    assertThat(begun).endsWith(awaited);
  }

  private final class Fetch {
    final String server;
    final int bytes;
    final DonationQueue.Ticket ticket;

    Fetch(String server, int bytes) {
      this.server = server;
      this.bytes = bytes;
      this.ticket = queue.add(new ServerId(server), this::onTurn);
    }

    private void onTurn() {
      if (ticket.tryHoldSnapshot(bytes)) {
        begun.add(this);
      }
    }
  }
}
