package tessera.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogAnswer.Matches.Match;
import tessera.api.CatalogRequest;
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
 */
final class FleetSearch {
  private static final int MAX_ROUNDS = 4;
  private static final int BOARDS_AT_ONCE = 32;
  private static final long READ_NANOS = SECONDS.toNanos(1);

  /** No further round begins with less time than this left. */
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(700);

  private final CatalogRequest.Search request;
  private final BoardResolver resolver;
  private final FleetCalls keeper;
  private final Clock clock;
  private final long deadlineNanos;
  private final Consumer<Answer> answer;
  private @Nullable Round last;
  private int rounds;

  FleetSearch(
      CatalogRequest.Search request,
      BoardResolver resolver,
      FleetCalls keeper,
      Clock clock,
      long deadlineNanos,
      Consumer<Answer> answer) {
    this.request = request;
    this.resolver = resolver;
    this.keeper = keeper;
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
            new Round(candidates).readFrom(0);
          } else {
            answer.accept(last == null ? given : last.toAnswer(false));
          }
        });
  }

  private void onRound(Round round) {
    boolean isSettled =
        last != null && last.isSound && round.isSound && last.hasSameFindingsAs(round);
    last = round;
    if (isSettled || rounds == MAX_ROUNDS || deadlineNanos - clock.nanos() < ROUND_NANOS) {
      answer.accept(round.toAnswer(isSettled));
    } else {
      beginRound();
    }
  }

  private final class Round {
    private final List<String> candidates = new ArrayList<>();
    private final Set<String> unavailable = new TreeSet<>();
    private final Map<String, List<Match>> byBoard = new TreeMap<>();
    private final boolean mayHaveMore;

    /** False if a candidate did not answer, or the directory could not vouch for the names. */
    private boolean isSound;

    private int found;
    private int open;

    Round(CatalogAnswer.Heads heads) {
      heads
          .entries()
          .forEach(it -> (it.head().isKnown() ? candidates : unavailable).add(it.board()));
      this.mayHaveMore = !heads.next().isEmpty();
      this.isSound = heads.hasAllNames();
    }

    void readFrom(int first) {
      if (first == candidates.size() || found > CatalogAnswer.Matches.MAX) {
        onRound(this);
        return;
      }
      List<String> batch =
          candidates.subList(first, Math.min(candidates.size(), first + BOARDS_AT_ONCE));
      open = batch.size();
      long untilNanos = Math.min(deadlineNanos, clock.nanos() + READ_NANOS);
      for (String board : batch) {
        resolver.submit(
            board,
            new CatalogRequest.Find(board, request.search()),
            untilNanos,
            reply -> {
              onAnswer(board, reply.answer());
              if (--open == 0) {
                readFrom(first + batch.size());
              }
            });
      }
    }

    private void onAnswer(String board, Answer given) {
      if (given instanceof CatalogAnswer.Matches own) {
        byBoard.put(board, own.matches());
        found += own.matches().size();
      } else if (!BoardRefusals.saysDeleted(given, board)) {
        unavailable.add(board);
        isSound = false;
      }
    }

    private List<Match> matches() {
      return byBoard.values().stream()
          .flatMap(List::stream)
          .limit(CatalogAnswer.Matches.MAX)
          .toList();
    }

    boolean hasSameFindingsAs(Round other) {
      return items().equals(other.items()) && unavailable.equals(other.unavailable);
    }

    private List<List<String>> items() {
      return matches().stream().map(match -> List.of(match.board(), match.item())).toList();
    }

    Answer toAnswer(boolean isSettled) {
      boolean isTruncated = mayHaveMore || found > CatalogAnswer.Matches.MAX;
      return new CatalogAnswer.Matches(matches(), isSettled, isTruncated, List.copyOf(unavailable));
    }
  }
}
