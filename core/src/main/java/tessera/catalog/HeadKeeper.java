package tessera.catalog;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.CatalogRequest.SurveyHeads.Scan;
import tessera.api.Report;
import tessera.api.SurveyMark;
import tessera.base.Counter;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.directory.Directory;
import tessera.directory.DirectoryMirror;
import tessera.discovery.AddressDistributor;
import tessera.discovery.BoardResolver;
import tessera.discovery.DirectoryClient;
import tessera.routing.RoutingRefusals;
import tessera.routing.Slices;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * Surveys the boards' heads on a keeper of the whole directory, for all who ask it. One survey runs
 * at a time, and only while somebody waits, so their cost does not grow with the number of callers.
 */
final class HeadKeeper {
  /**
   * A large fleet is surveyed at most twice a second. A small one is cheap, and is asked sooner.
   */
  private static final long MAX_GAP_NANOS = MILLISECONDS.toNanos(500);

  private static final long MIN_GAP_NANOS = MILLISECONDS.toNanos(25);
  private static final long GAP_NANOS_PER_BOARD = MAX_GAP_NANOS / 10_000;
  private static final long GAP_NANOS_PER_SERVER = MAX_GAP_NANOS / 100;

  /** With a head that is carried over, a listing is then at most five seconds old. */
  private static final int GAPS_PER_LISTING = 7;

  private static final long CARRY_OVER_NANOS = MILLISECONDS.toNanos(1_200);

  /** Without this limit, one paused server would stall every consumer. */
  private static final long SURVEY_MILLIS = 500;

  private static final long SEARCH_MILLIS = 1_500;

  /** The searches of one survey have each server look through about this much of its heap. */
  private static final long SEARCHED_BYTES = 256 << 20;

  private static final long USUAL_BOARD_BYTES = 32 << 10;
  static final int MAX_SEARCHES = 256;
  private static final int MAX_WAITING = 4_096;
  private static final int MAX_EXTRA_SURVEYS = 8;
  private static final long FORGET_NANOS = MINUTES.toNanos(10);

  private final class Waiter {
    final CatalogRequest.ToKeeper request;
    final Consumer<Answer> answer;
    final TimeoutQueue.Deadline timeout;
    final SurveyMark mark;
    int extraSurveys;

    Waiter(CatalogRequest.ToKeeper request, long deadlineNanos, Consumer<Answer> answer) {
      this.request = request;
      this.answer = answer;
      this.mark = markOf(request);
      this.timeout =
          deadlines.at(
              deadlineNanos,
              () -> finish(RoutingRefusals.overloaded("the boards could not be surveyed in time")));
    }

    @Nullable Scan scan() {
      return request instanceof CatalogRequest.ListCandidates wanted
          ? new Scan(wanted.selection().glob(), wanted.search())
          : null;
    }

    void finish(Answer last) {
      if (waiting.remove(this)) {
        timeout.cancel();
        searches -= scan() == null ? 0 : 1;
        answer.accept(last);
      }
    }
  }

  private final Member self;
  private final HeadReporter reporter;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final AddressDistributor addresses;
  private final TimeoutQueue deadlines;
  private final Clock clock;
  private final Clock.Timer surveyTimer;
  private final Clock.Timer forgetTimer;
  private final Set<Waiter> waiting = new LinkedHashSet<>();
  private final LabelCache labels = new LabelCache();

  private @Nullable HeadTable table;

  /** The groups whose labels the table needs, or null if no listing has asked. */
  private @Nullable List<Integer> unlabelled;

  private long lastSurveyNanos;
  private boolean isSurveying;

  /** With no survey before it, the table's could not tell a passing token from a failure. */
  private boolean isDoubtful;

  private int searches;

  /** Counts the surveys that have begun. */
  private final Counter surveys;

  private final Counter surveyMillis;
  private final Counter unheardBoards;

  HeadKeeper(
      Member self,
      HeadReporter reporter,
      DirectoryMirror mirror,
      DirectoryClient directory,
      AddressDistributor addresses,
      TimeoutQueue deadlines,
      Clock clock,
      Metrics metrics) {
    this.surveys =
        metrics.counter(
            "board_surveys_total",
            "Surveys of all boards that this server began for feeds, listings, searches and quotas.");
    this.surveyMillis = metrics.counter("board_survey_millis_total", "The time that they took.");
    this.unheardBoards =
        metrics.counter(
            "board_survey_unheard_total", "The boards that did not answer them in time.");
    this.self = self;
    this.reporter = reporter;
    this.mirror = mirror;
    this.directory = directory;
    this.addresses = addresses;
    this.deadlines = deadlines;
    this.clock = clock;
    this.surveyTimer = clock.timer(this::survey);
    this.forgetTimer =
        clock.timer(
            () -> {
              table = null;
              labels.clear();
            });
  }

  /** Answers exactly once, by the deadline. */
  void submit(CatalogRequest.ToKeeper request, long deadlineNanos, Consumer<Answer> answer) {
    if (request instanceof CatalogRequest.SumHeads sum && !sum.board().isEmpty()) {
      // The board before this one may just have been made through another server.
      directory.catchUp(deadlineNanos, () -> take(request, deadlineNanos, answer), answer::accept);
    } else {
      take(request, deadlineNanos, answer);
    }
  }

  private void take(CatalogRequest.ToKeeper request, long deadlineNanos, Consumer<Answer> answer) {
    boolean isSearch = request instanceof CatalogRequest.ListCandidates;
    Answer ready = mirror.isWhole() ? fromLastSurvey(request) : noLongerKeeper();
    if (ready != null) {
      answer.accept(ready);
    } else if (waiting.size() >= MAX_WAITING || (isSearch && searches >= MAX_SEARCHES)) {
      answer.accept(RoutingRefusals.overloaded("too many wait for a survey of the boards"));
    } else {
      searches += isSearch ? 1 : 0;
      waiting.add(new Waiter(request, deadlineNanos, answer));
      surveyWhenDue();
    }
  }

  private static Answer noLongerKeeper() {
    return RoutingRefusals.catchingUp("the server that was asked lacks the whole directory");
  }

  static Answer namesUnknown() {
    return RoutingRefusals.noMajority("the directory cannot say whether there are new boards");
  }

  private @Nullable Answer fromLastSurvey(CatalogRequest.ToKeeper request) {
    HeadTable last = table;
    if (last == null) {
      return null;
    }
    long ageNanos = clock.nanos() - last.begunNanos();
    // Surveys that follow one another leave no older table than this. A consumer that is behind
    // would otherwise wait for a survey before each page, which can take longer than the page.
    boolean isLatest = ageNanos <= gapNanos() + 2 * lastSurveyNanos;
    if (request instanceof CatalogRequest.ListHeads wanted && isLatest && !wanted.isFresh()) {
      surveyWhenDue();
      return last.heads(wanted.selection(), false);
    } else if (request instanceof CatalogRequest.FollowHeads wanted
        && isLatest
        && !isDoubtful
        && isNewTo(wanted, markOf(wanted), last)) {
      surveyWhenDue();
      return last.follow(wanted, markOf(wanted));
    } else if (request instanceof CatalogRequest.SumHeads wanted) {
      return ageNanos < GAPS_PER_LISTING * gapNanos()
          ? last.sums(wanted, mirror.directory())
          : null;
    } else if (request instanceof CatalogRequest.ListBoards wanted
        && ageNanos < GAPS_PER_LISTING * gapNanos()
        && last.hasAllNames()
        && unlabelledIn(last).isEmpty()) {
      if (2 * ageNanos > GAPS_PER_LISTING * gapNanos()) {
        surveyWhenDue(); // The next page then need not wait.
      }
      return last.page(wanted, labels);
    }
    return null;
  }

  private SurveyMark markOf(CatalogRequest.ToKeeper request) {
    return (request instanceof CatalogRequest.FollowHeads wanted ? wanted.mark() : SurveyMark.NONE)
        .at(self.incarnation(), surveys.value());
  }

  /** Only a feed has use for a survey that began before its request, as a hint of news. */
  private static boolean isNewTo(CatalogRequest.ToKeeper request, SurveyMark mark, HeadTable made) {
    boolean takesAny = request instanceof CatalogRequest.FollowHeads wanted && !wanted.isFresh();
    return made.number() > mark.seen() && (takesAny || made.number() > mark.since());
  }

  private List<Integer> unlabelledIn(HeadTable last) {
    if (unlabelled == null) {
      unlabelled = labels.missingFrom(last);
    }
    return unlabelled;
  }

  private long gapNanos() {
    long nanos =
        Math.max(
            GAP_NANOS_PER_BOARD * mirror.directory().boards().size(),
            GAP_NANOS_PER_SERVER * mirror.directory().positions().size());
    return Math.max(MIN_GAP_NANOS, Math.min(MAX_GAP_NANOS, nanos));
  }

  private void surveyWhenDue() {
    if (!isSurveying) {
      surveyTimer.setWithin(
          table == null ? 0 : Math.max(0, table.begunNanos() + gapNanos() - clock.nanos()));
    }
  }

  private void survey() {
    isSurveying = true;
    surveys.increment();
    new Survey().begin();
  }

  /** One survey, beside which the mirror catches up, so that no new board is overlooked. */
  private final class Survey {
    private final long begunNanos = clock.nanos();
    private final List<Report.Site> servers = addresses.sitesThatMayRun();
    private final List<Scan> scans =
        waiting.stream()
            .map(Waiter::scan)
            .filter(Objects::nonNull)
            .distinct()
            .limit(maxScans())
            .toList();
    private final boolean isLastRecent =
        table != null && begunNanos - table.begunNanos() < CARRY_OVER_NANOS;
    private @Nullable List<CatalogAnswer.Surveyed.Word> words;
    private @Nullable Boolean hasCaughtUp;
    private boolean isNextUrgent;

    private long maxScans() {
      long bytes =
          table == null || searches == 0
              ? USUAL_BOARD_BYTES * mirror.directory().boards().size()
              : table.rows().stream().mapToLong(row -> row.head().bytes()).sum();
      return Math.max(1, SEARCHED_BYTES * servers.size() / Math.max(1, bytes));
    }

    void begin() {
      long timeoutMillis = scans.isEmpty() ? SURVEY_MILLIS : SEARCH_MILLIS;
      List<Integer> labelled = requireNonNullElse(unlabelled, List.of());
      reporter.gather(
          new CatalogRequest.SurveyHeads(servers, timeoutMillis, labelled, scans),
          found -> {
            words = found.words();
            joinIfDone();
          });
      directory.catchUp(
          begunNanos + MILLISECONDS.toNanos(SURVEY_MILLIS),
          () -> onMirror(true),
          refused -> onMirror(false));
    }

    private void onMirror(boolean isCurrent) {
      hasCaughtUp = isCurrent;
      joinIfDone();
    }

    private void joinIfDone() {
      if (words != null && hasCaughtUp != null) {
        Directory whole = mirror.directory();
        boolean hasAllNames = hasCaughtUp && whole.whyIncomplete().isEmpty();
        var joined = new HeadRows(whole, words, surveys.value(), table, isLastRecent, labels);
        Slices.takeSteps(joined::step, clock, () -> onRows(whole, joined, hasAllNames));
      }
    }

    private void onRows(Directory whole, HeadRows joined, boolean hasAllNames) {
      if (!whole.isWhole() || whole.isRestoring()) {
        isSurveying = false;
        Answer refusal = whole.isWhole() ? BoardResolver.restoring() : noLongerKeeper();
        List.copyOf(waiting).forEach(waiter -> waiter.finish(refusal));
        return;
      }
      HeadTable made = joined.toTable(begunNanos, hasAllNames, relaysIn(whole));
      table = made;
      lastSurveyNanos = Math.min(clock.nanos() - begunNanos, MILLISECONDS.toNanos(SURVEY_MILLIS));
      unlabelled = null;
      forgetTimer.setAfter(FORGET_NANOS);
      isDoubtful = !isLastRecent && made.lacksHeads();
      surveyMillis.add(NANOSECONDS.toMillis(clock.nanos() - begunNanos));
      unheardBoards.add(made.rows().stream().filter(it -> !it.head().isOfSequencer()).count());
      Iterator<Waiter> rest = List.copyOf(waiting).iterator();
      BooleanSupplier serveNext =
          () -> {
            if (rest.hasNext()) {
              serve(rest.next(), made);
            }
            return rest.hasNext();
          };
      Slices.takeSteps(serveNext, clock, this::end);
    }

    private Relays relaysIn(Directory whole) {
      String zone = mirror.zoneOf(self.server());
      return zone != null && whole.positions().size() > mirror.keepers().size()
          ? Relays.in(zone, whole)
          : Relays.NONE;
    }

    private void serve(Waiter waiter, HeadTable made) {
      boolean isListing = waiter.request instanceof CatalogRequest.ListBoards;
      boolean isRecent = clock.nanos() - begunNanos < GAPS_PER_LISTING * MAX_GAP_NANOS;
      if (!isNewTo(waiter.request, waiter.mark, made) && !(isListing && isRecent)) {
        return; // It came after this survey had begun, which a pause may have made long ago.
      }
      Scan scan = waiter.scan();
      boolean lacksLabels = isListing && !unlabelledIn(made).isEmpty();
      if (scan != null && !scans.contains(scan)) {
        isNextUrgent = true;
      } else if ((isDoubtful && waiter.extraSurveys == 0)
          || (lacksLabels && waiter.extraSurveys < MAX_EXTRA_SURVEYS)) {
        waiter.extraSurveys++;
        isNextUrgent = true;
      } else {
        waiter.finish(answerTo(waiter, made));
      }
    }

    private void end() {
      isSurveying = false;
      if (isNextUrgent) {
        surveyTimer.setWithin(0);
      } else if (!waiting.isEmpty()) {
        surveyWhenDue();
      }
    }

    private Answer answerTo(Waiter waiter, HeadTable made) {
      BoardSelection selection = waiter.request.selection();
      if (waiter.request instanceof CatalogRequest.ListBoards wanted) {
        // A board of which this keeper has never heard could not even be called unavailable.
        return made.hasAllNames() ? made.page(wanted, labels) : namesUnknown();
      } else if (waiter.request instanceof CatalogRequest.SumHeads wanted) {
        return made.sums(wanted, mirror.directory());
      } else if (waiter.request instanceof CatalogRequest.FollowHeads wanted) {
        return made.follow(wanted, waiter.mark);
      }
      Scan scan = waiter.scan();
      return scan == null
          ? made.heads(selection, true)
          : made.candidates(selection, scans.indexOf(scan));
    }
  }
}
