package tessera.catalog;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogAnswer.Heads;
import tessera.api.CatalogAnswer.Matches.Match;
import tessera.api.CatalogRequest;
import tessera.base.CopyRoom;
import tessera.board.machine.BoardRefusals;
import tessera.discovery.BoardResolver;
import tessera.runtime.Clock;

/**
 * One client's search. Each round has a survey name the boards that may have a match, and then asks
 * those by default reads. The search is settled once two rounds in a row have found the same.
 *
 * <p>That shows a ship once, if it moved at most once meanwhile. If the first round saw it on both
 * boards, the second cannot see it on the one that it left, since a default read never lacks half
 * of a move that an earlier read has shown. If the first saw it on neither, the move was committed
 * by then, so the second survey finds the booking held or applied.
 *
 * <p>The matches that a search keeps or awaits are charged to the server's room for copies.
 */
final class FleetSearch {
  private static final int MAX_ROUNDS = 4;
  private static final int BOARDS_AT_ONCE = 32;
  private static final long BYTES_AT_ONCE = 8 << 20;
  private static final CopyRoom.Purpose MATCHES = CopyRoom.Purpose.rationed("searches");
  private static final long ROOM_POLL_NANOS = MILLISECONDS.toNanos(20);
  private static final long READ_NANOS = SECONDS.toNanos(1);

  /** No further round begins with less time than this left. */
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(700);

  private final CatalogRequest.Search request;
  private final BoardResolver resolver;
  private final FleetCalls keeper;
  private final Clock clock;
  private final long deadlineNanos;
  private final Consumer<Answer> answer;
  private final CopyRoom.Claim room;

  /** Those of the last round, if it was sound. */
  private @Nullable Findings earlier;

  /** The answer of the last round, until the next one has its candidates. */
  private @Nullable Answer unsettled;

  private int rounds;

  FleetSearch(
      CatalogRequest.Search request,
      BoardResolver resolver,
      FleetCalls keeper,
      CopyRoom copyRoom,
      Clock clock,
      long deadlineNanos,
      Consumer<Answer> answer) {
    this.request = request;
    this.resolver = resolver;
    this.keeper = keeper;
    this.room = copyRoom.claim(MATCHES);
    this.clock = clock;
    this.deadlineNanos = deadlineNanos;
    this.answer = answer;
  }

  void beginRound() {
    rounds++;
    keeper.submit(
        new CatalogRequest.ListCandidates(request.selection(), request.search()),
        deadlineNanos,
        given -> {
          if (given instanceof CatalogAnswer.Heads candidates) {
            unsettled = null;
            room.release();
            new Round(candidates).readFrom(0);
          } else {
            finish(requireNonNullElse(unsettled, given));
          }
        });
  }

  private void onRound(Round round) {
    Findings findings = round.isSound ? round.findings() : null;
    boolean isSettled = findings != null && findings.equals(earlier);
    earlier = findings;
    if (isSettled || rounds == MAX_ROUNDS || deadlineNanos - clock.nanos() < ROUND_NANOS) {
      finish(round.toAnswer(isSettled));
    } else {
      unsettled = round.toAnswer(false);
      beginRound();
    }
  }

  private void finish(Answer given) {
    room.release();
    answer.accept(given);
  }

  private final class Round {
    private final List<Heads.Entry> candidates = new ArrayList<>();
    private final Set<String> unavailable = new TreeSet<>();
    private final List<Match> matches = new ArrayList<>();
    private final boolean mayHaveMore;

    /** False if a candidate did not answer, or the directory could not vouch for the names. */
    private boolean isSound;

    private boolean isFull;
    private long keptBytes;
    private int open;

    Round(Heads heads) {
      for (Heads.Entry entry : heads.entries()) {
        if (entry.head().isKnown()) {
          candidates.add(entry);
        } else {
          unavailable.add(entry.board());
        }
      }
      this.mayHaveMore = !heads.next().isEmpty();
      this.isSound = heads.hasAllNames();
    }

    /**
     * All of a board may be one match, so the next boards are asked once there is room for them.
     */
    void readFrom(int first) {
      if (first == candidates.size() || isFull) {
        room.tryHold(keptBytes);
        onRound(this);
        return;
      }
      int end = first;
      long bytes = 0;
      while (end < Math.min(candidates.size(), first + BOARDS_AT_ONCE) && bytes < BYTES_AT_ONCE) {
        bytes += candidates.get(end++).head().bytes();
      }
      if (room.tryHold(keptBytes + bytes)) {
        read(first, end);
      } else if (deadlineNanos - clock.nanos() < 2 * ROOM_POLL_NANOS) {
        finish(BoardRefusals.overloaded("this server's heap has no room for so many searches"));
      } else {
        clock.timer(() -> readFrom(first)).setAfter(ROOM_POLL_NANOS);
      }
    }

    private void read(int first, int end) {
      var byBoard = new TreeMap<String, CatalogAnswer.Matches>();
      open = end - first;
      long untilNanos = Math.min(deadlineNanos, clock.nanos() + READ_NANOS);
      for (Heads.Entry candidate : candidates.subList(first, end)) {
        String board = candidate.board();
        resolver.submit(
            board,
            new CatalogRequest.Find(board, request.search()),
            untilNanos,
            reply -> {
              if (reply.answer() instanceof CatalogAnswer.Matches own) {
                byBoard.put(board, own);
              } else if (!BoardRefusals.saysPurged(reply.answer())) {
                unavailable.add(board);
                isSound = false;
              }
              if (--open == 0) {
                byBoard.values().forEach(this::keep);
                byBoard.clear();
                readFrom(end);
              }
            });
      }
    }

    private void keep(CatalogAnswer.Matches own) {
      for (Match match : own.matches()) {
        isFull |=
            matches.size() == CatalogAnswer.Matches.MAX
                || keptBytes >= CatalogAnswer.Matches.MAX_BYTES;
        if (!isFull) {
          matches.add(match);
          keptBytes += match.json().length;
        }
      }
      isFull |= own.isTruncated();
    }

    Findings findings() {
      return new Findings(
          matches.stream().map(match -> List.of(match.board(), match.item())).toList(),
          unavailable);
    }

    Answer toAnswer(boolean isSettled) {
      return new CatalogAnswer.Matches(
          matches, isSettled, mayHaveMore || isFull, List.copyOf(unavailable));
    }
  }

  /** What two rounds must agree on. */
  private record Findings(List<List<String>> items, Set<String> unavailable) {}
}
