package tessera.kept;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.archive.Archive;
import tessera.board.history.KeptHistory;
import tessera.group.api.SetAsideCopy;
import tessera.group.store.SetAsideCopies;
import tessera.log.Log;
import tessera.routing.RoutingRefusals;
import tessera.runtime.Clock;

/**
 * Stores the kept copies that other servers send to this lane. A copy counts from the moment when
 * its description is logged, which follows its log and its synced history. A crash before that
 * leaves nothing.
 */
public final class CopyReceiver {
  private static final int MAX_TRANSFERS = 64;

  /** An offer lacks the size of the history, so a copy that is too large is found out late. */
  private static final long RESPITE_NANOS = MINUTES.toNanos(10);

  private final class Transfer {
    final String id;
    final SetAsideCopies.Arrival arrival;
    final KeptHistory history;
    final Clock.Timer idleTimer = clock.timer(this::abandon);
    int pieces;
    boolean isComplete;

    Transfer(String id, SetAsideCopies.Arrival arrival) {
      this.id = id;
      this.arrival = arrival;
      this.history = copies.newHistoryOf(arrival.copy());
    }

    void abandon() {
      idleTimer.cancel();
      transfers.remove(arrival.copy().label());
      arrival.abandon();
    }
  }

  private final KeptCopies copies;
  private final SetAsideCopies setAside;
  private final Log log;
  private final Archive archive;
  private final Clock clock;
  private final Map<String, Transfer> transfers = new HashMap<>();
  private final Set<String> tooLarge = new HashSet<>();

  public CopyReceiver(
      KeptCopies copies, SetAsideCopies setAside, Log log, Archive archive, Clock clock) {
    this.copies = copies;
    this.setAside = setAside;
    this.log = log;
    this.archive = archive;
    this.clock = clock;
  }

  void serve(Command.Duplication step, Consumer<Answer> answer) {
    if (step instanceof Command.CopyPiece piece) {
      onPiece(piece, answer);
    } else {
      answer.accept(onOffer((Command.OfferCopy) step));
    }
  }

  private Answer onOffer(Command.OfferCopy offer) {
    String name = offer.board();
    Transfer earlier = transfers.get(name);
    if (earlier != null
        && !earlier.isComplete
        && senderOf(earlier.id).equals(senderOf(offer.transfer()))) {
      earlier.abandon(); // Its sender has restarted, or has set the frozen replica aside.
    }
    if (copies.knows(name) || transfers.containsKey(name)) {
      return new Answer.Created(false);
    } else if (transfers.size() >= MAX_TRANSFERS
        || tooLarge.contains(name)
        || log.isExhausted()
        || !archive.affords(offer.bytes())) {
      return noRoomFor(name);
    }
    var copy =
        SetAsideCopy.duplicate(
            name,
            offer.original(),
            offer.setAsideAt(),
            offer.bytes(),
            offer.isPacked(),
            offer.wasIntact());
    var transfer = new Transfer(offer.transfer(), setAside.receive(copy));
    transfers.put(name, transfer);
    transfer.idleTimer.setAfter(CopySender.TIMEOUT_NANOS);
    return new Answer.Reached(0);
  }

  private void onPiece(Command.CopyPiece piece, Consumer<Answer> answer) {
    Transfer transfer = transfers.get(piece.board());
    if (transfer == null
        || !transfer.id.equals(piece.transfer())
        || transfer.pieces != piece.number()) {
      answer.accept(new Answer.Invalid(Answer.Invalid.Reason.CONFLICT, "that transfer has ended"));
    } else if (log.isDiskFull() || !archive.affords(piece.bytes().length)) {
      // This server's own boards need the rest of its disk.
      transfer.abandon();
      String name = piece.board();
      tooLarge.add(name);
      clock.timer(() -> tooLarge.remove(name)).setAfter(RESPITE_NANOS);
      answer.accept(noRoomFor(piece.board()));
    } else if (!log.hasRoom() || !log.reserve(piece.bytes().length)) {
      answer.accept(noRoomFor(piece.board()));
    } else {
      var reached = new Answer.Reached(++transfer.pieces);
      transfer.idleTimer.setAfter(CopySender.TIMEOUT_NANOS);
      take(piece, transfer, () -> log.afterSync(() -> answer.accept(reached)));
    }
  }

  private void take(Command.CopyPiece piece, Transfer transfer, Runnable done) {
    switch (piece.kind()) {
      case CHECKPOINT, RECORDS -> {
        transfer.arrival.add(piece.bytes(), piece.kind() == Command.CopyPiece.Kind.CHECKPOINT);
        done.run();
      }
      case HISTORY -> {
        transfer.history.take(piece.bytes(), transfer.arrival.copy());
        archive.afterRoom(done);
      }
      case END -> {
        transfer.isComplete = true;
        transfer.idleTimer.cancel();
        archive.afterWritten(
            () -> {
              transfers.remove(piece.board());
              transfer.arrival.finish();
              done.run();
            });
        archive.hurry();
      }
    }
  }

  private static String senderOf(String transfer) {
    return transfer.replaceFirst("/[^/]*/[^/]*$", "");
  }

  private static Answer noRoomFor(String name) {
    return RoutingRefusals.overloaded("there is no room for " + name + " just now");
  }
}
