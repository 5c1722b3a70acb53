package tessera.fleet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Command.Rescue.Order;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.Change;
import tessera.fleet.Diagnosis.Stall;

/**
 * The two ways out for a board that waits on a lost disk. Both put an operator's word in the place
 * of a proof, so they are offered only for a board that a survey has just found without a majority.
 */
final class Rescues {
  private static final String VOUCH_WARNING =
      "If the disk of %s is in fact an older copy, such as a restored backup, confirmed edits may"
          + " be lost without a trace.";
  private static final String LOSS_WARNING =
      "Confirmed edits that only %s held are lost for good, and a multi-board edit among them may"
          + " be left half applied. Make sure that they cannot come back with their disks.";

  private static final String LAST_COPY_WARNING =
      "No copy is left but on %s, so the board is deleted, and its name is never used again. A"
          + " multi-board edit that was under way may be left half applied.";

  /** Changes the directory and goes on, or else answers the operator itself. */
  interface Registrar {
    void change(Change change, Runnable then);
  }

  private final Surveys surveys;
  private final Diagnosis diagnosis;
  private final long deadlineNanos;
  private final Registrar registrar;
  private final Consumer<Answer> answer;
  private final Map<ServerId, List<Order>> orders = new TreeMap<>();
  private final List<String> boards = new ArrayList<>();
  private int unanswered;
  private boolean hasFailed;

  Rescues(
      Surveys surveys,
      Diagnosis diagnosis,
      long deadlineNanos,
      Registrar registrar,
      Consumer<Answer> answer) {
    this.surveys = surveys;
    this.diagnosis = diagnosis;
    this.deadlineNanos = deadlineNanos;
    this.registrar = registrar;
    this.answer = answer;
  }

  void vouch(Command.Vouch vouch) {
    ServerId server = vouch.server();
    if (!diagnosis.hasAnswered(server)) {
      refuse(server + " does not answer: start it, with the disk that you vouch for");
      return;
    }
    for (Stall stall : stalls(vouch.board(), List.of(server))) {
      order(server, stall, List.of());
    }
    conclude(vouch.board(), List.of(server), vouch.isConfirmed(), VOUCH_WARNING.formatted(server));
  }

  void acceptLoss(Command.AcceptLoss loss) {
    var obstacles = new ArrayList<String>();
    for (Stall stall : stalls(loss.board(), loss.lost())) {
      List<ServerId> survivors =
          stall.roster().stream().filter(server -> !loss.lost().contains(server)).toList();
      List<ServerId> silent = survivors.stream().filter(id -> !diagnosis.hasAnswered(id)).toList();
      Optional<Report.Replica> furthest =
          stall.replicas().stream()
              .filter(
                  replica -> survivors.contains(replica.server()) && !replica.roster().isEmpty())
              .max(
                  Comparator.comparingLong(Report.Replica::epoch)
                      .thenComparingLong(Report.Replica::seq));
      String name = stall.board().name();
      if (!silent.isEmpty()) {
        obstacles.add(name + " also waits for " + silent + ": start them, or name them as lost");
      } else if (furthest.isPresent()) {
        order(furthest.get().server(), stall, survivors);
      } else if (stall.board().isDirectory()) {
        obstacles.add(name + " has no copy left to go on from");
      } else if (name.equals(loss.board()) && survivors.isEmpty()) {
        abandon(stall, loss);
        return;
      } else {
        obstacles.add(
            name
                + " has no copy left: to delete it, name it, and all of "
                + stall.roster()
                + " as lost");
      }
    }
    String warning = LOSS_WARNING.formatted(loss.lost());
    if (obstacles.isEmpty()) {
      conclude(loss.board(), loss.lost(), loss.isConfirmed(), warning);
    } else if (boards.isEmpty()) {
      refuse("board " + obstacles.get(0));
    } else {
      String rest = " Left out are " + obstacles.size() + " boards; " + obstacles.get(0) + ".";
      conclude(loss.board(), loss.lost(), loss.isConfirmed(), warning + rest);
    }
  }

  private void abandon(Stall stall, Command.AcceptLoss loss) {
    var report =
        new Report.Rescue(
            loss.isConfirmed(), List.of(loss.board()), LAST_COPY_WARNING.formatted(loss.lost()));
    if (loss.isConfirmed()) {
      registrar.change(
          new Change.Abandon(stall.board().group(), loss.lost()), () -> answer.accept(report));
    } else {
      answer.accept(report);
    }
  }

  private List<Stall> stalls(String board, List<ServerId> servers) {
    return diagnosis.stalls().stream()
        .filter(stall -> board.equals(Command.ALL_BOARDS) || stall.board().name().equals(board))
        .filter(stall -> !Collections.disjoint(stall.needed(), servers))
        .toList();
  }

  private void order(ServerId server, Stall stall, List<ServerId> survivors) {
    boards.add(stall.board().name());
    orders
        .computeIfAbsent(server, unused -> new ArrayList<>())
        .add(new Order(stall.board().group().number(), stall.epoch(), survivors));
  }

  private void conclude(String board, List<ServerId> servers, boolean isConfirmed, String warning) {
    if (boards.isEmpty()) {
      refuse(
          board.equals(Command.ALL_BOARDS)
              ? "no board on " + servers + " lacks a majority"
              : "board " + board + " has a majority, or is not on " + servers);
    } else if (!isConfirmed) {
      answer.accept(new Report.Rescue(false, boards, warning));
    } else {
      unanswered = orders.size();
      orders.forEach((server, share) -> send(server, share, warning));
    }
  }

  private void send(ServerId server, List<Order> share, String warning) {
    surveys.call(
        List.of(server),
        new Command.Rescue(share),
        deadlineNanos,
        given -> {
          hasFailed |= !(given instanceof Report);
          if (--unanswered == 0) {
            answer.accept(
                hasFailed
                    ? new Answer.Unknown("not every server took the order: look at the status")
                    : new Report.Rescue(true, boards, warning));
          }
        });
  }

  private void refuse(String why) {
    answer.accept(new Answer.Invalid(Answer.Invalid.Reason.NOT_POSSIBLE, why));
  }
}
