package tessera.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.check.HandWrittenHistory.A;
import static tessera.sim.check.HandWrittenHistory.B;
import static tessera.sim.check.HandWrittenHistory.C;
import static tessera.sim.check.HandWrittenHistory.copy;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.Roster;

/**
 * Tests the checker of accepted losses. A and B have delivered an edit at position 2, and C has
 * not.
 */
class AcceptedLossesTest {
  private static final byte[] EDIT = new Tag(7).toString().getBytes(UTF_8);
  private static final Roster DECREE = new Roster(1 << 20, List.of(C), true);

  private final OneOrder order = new OneOrder();
  private final AcceptedLosses losses = new AcceptedLosses(this::tell);

  @BeforeEach
  void begin() {
    for (ServerId server : List.of(A, B, C)) {
      tell(each -> each.onOpened(copy(server)));
      tell(each -> each.onView(copy(server), 1, HandWrittenHistory.view(1, A, B, C)));
      tell(each -> each.onCreated(copy(server), HandWrittenHistory.BOARD));
    }
    tell(each -> each.onMessage(copy(A), 2, EDIT));
    tell(each -> each.onMessage(copy(B), 2, EDIT));
  }

  @Test
  void theSurvivorMayGoOnWithoutWhatOnlyTheNamedServersHeld() {
    forced(A, B);
    goOn(2);
    assertThat(losses.count()).isOne();
  }

  @Test
  void nothingIsForgivenWithoutADecree() {
    assertThatThrownBy(() -> goOn(2)).hasMessageContaining("one order");
  }

  @Test
  void nothingIsForgivenOnceTheDecreeIsTakenUp() {
    forced(A, B);
    goOn(2);
    assertThatThrownBy(() -> goOn(3)).hasMessageContaining("one order");
  }

  @Test
  void whatAnUnnamedServerHoldsIsNotLost() {
    forced(A);
    assertThatThrownBy(() -> goOn(2)).hasMessageContaining("B has delivered 2");
  }

  @Test
  void aServerThatWasNamedForAnotherBoardIsUnnamed() {
    var other = new Command.AcceptLoss(List.of(B), "south", true);
    tell(each -> each.onSent(new Call(2, C, other, 0, 0)));
    forced(A);
    assertThatThrownBy(() -> goOn(2)).hasMessageContaining("B has delivered 2");
  }

  @Test
  void aServerThatWasNamedInACommandThatWasTurnedDownIsUnnamed() {
    var call =
        new Call(2, C, new Command.AcceptLoss(List.of(B), HandWrittenHistory.BOARD, true), 0, 0);
    tell(each -> each.onSent(call));
    tell(each -> each.onAnswered(call, new Answer.Invalid(Answer.Invalid.Reason.NOT_POSSIBLE, "")));
    forced(A);
    assertThatThrownBy(() -> goOn(2)).hasMessageContaining("B has delivered 2");
  }

  @Test
  void whatTheSurvivorHasSyncedIsNotLost() {
    tell(each -> each.onSynced(C, EDIT));
    forced(A, B);
    assertThatThrownBy(() -> goOn(2)).hasMessageContaining("which C has synced");
  }

  @Test
  void aReplicaOfTheLostOrderMustNotGoBackToWork() {
    forced(A, B);
    goOn(2);
    assertThat(losses.isOnLostOrder(copy(A), copy(A).roster().era(), 1, 0)).isFalse();
    assertThat(losses.isOnLostOrder(copy(A), copy(A).roster().era(), 2, 0)).isTrue();
    assertThatThrownBy(() -> tell(each -> each.onStatus(copy(A), Group.Status.MEMBER)))
        .hasMessageContaining("does not come back");
  }

  /** Seed 2159115 was blamed for this. Position 2 now holds one of the group's own entries. */
  @Test
  void aSurvivorThatRestoresASnapshotGoesOnFromThePositionOfThatSnapshot() {
    forced(A, B);
    goOnFromSnapshot();

    assertThat(losses.count()).isOne();
    tell(each -> each.onOpened(copy(C)));
    tell(each -> each.onView(copy(C), 1, HandWrittenHistory.view(1, A, B, C)));
    tell(each -> each.onMessage(copy(C), 3, new byte[1]));
    assertThat(losses.count()).isOne();
  }

  @Test
  void aSnapshotDoesNotHideTheLossOfWhatAnUnnamedServerHolds() {
    forced(A);
    assertThatThrownBy(this::goOnFromSnapshot).hasMessageContaining("B has delivered 2");
  }

  @Test
  void aSnapshotDoesNotHideTheLossOfWhatTheSurvivorHasSynced() {
    tell(each -> each.onSynced(C, EDIT));
    forced(A, B);
    assertThatThrownBy(this::goOnFromSnapshot).hasMessageContaining("which C has synced");
  }

  private void goOnFromSnapshot() {
    byte[] snapshot = {1};
    losses.onSnapshotTaken(copy(C), 1, snapshot);
    tell(each -> each.onOpened(copy(C)));
    losses.onSnapshotRestored(copy(C), snapshot);
    tell(each -> each.onMessage(copy(C), 3, new byte[1]));
  }

  private void forced(ServerId... named) {
    var loss = new Command.AcceptLoss(List.of(named), HandWrittenHistory.BOARD, true);
    tell(each -> each.onSent(new Call(1, C, loss, 0, 0)));
    tell(each -> each.onForcedReconfiguration(copy(C), List.of(C)));
    tell(each -> each.onBelieves(copy(C), DECREE));
  }

  private void goOn(long view) {
    tell(each -> each.onOpened(copy(C)));
    tell(each -> each.onView(copy(C), 1, HandWrittenHistory.view(1, A, B, C)));
    tell(each -> each.onView(copy(C), 2, HandWrittenHistory.view(DECREE, view, C)));
  }

  private void tell(Consumer<Observer> event) {
    event.accept(losses);
    event.accept(order);
  }
}
