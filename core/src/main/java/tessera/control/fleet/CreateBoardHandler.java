package tessera.control.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Command.Survey.Subject;
import tessera.api.Report;
import tessera.api.Request;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.app.ReusedNames;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.directory.BoardSettings;
import tessera.directory.ChangeRejection;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.discovery.BoardResolver;
import tessera.discovery.DirectoryClient;
import tessera.routing.ParsingPacer;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;

/**
 * Handles {@link Request.CreateBoard} by adding the board to the directory and waiting for it to be
 * founded.
 */
public final class CreateBoardHandler implements DirectoryMirror.Listener {
  /** Asks servers about their replicas of some groups. */
  public interface Survey {
    void gather(
        List<ServerId> servers,
        List<Subject> subjects,
        long timeoutMillis,
        Consumer<Report.Findings> done);
  }

  /** Beyond this many open requests, new ones are refused. */
  static final int MAX_OPEN = 25_000;

  /**
   * How many foundings the keepers together may have under way. Each has an equal share, and
   * further requests wait there for half of their time before they are refused.
   */
  private static final int MAX_FOUNDINGS = 512;

  /**
   * A founding outlasts its request if a server has no memory for the board, and its replicas take
   * some meanwhile. Beyond this many unfinished ones, no further board is entered.
   */
  static final int MAX_UNFINISHED = 2 * MAX_FOUNDINGS;

  public static final int MIN_REPLICAS = 3;
  public static final int MAX_REPLICAS = 9;

  /** The entry, including its {@code init}, must fit in one message of the directory's group. */
  static final int MAX_ENTRY_BYTES = 384 << 10;

  private static final long RETRY_NANOS = MILLISECONDS.toNanos(100);
  private static final long BOARD_NANOS = MILLISECONDS.toNanos(1_000);

  /** Creations take their turns at parsing as one subject, which no token has. */
  private static final String CREATORS = "";

  private final List<App> apps;
  private final AppVersions versions;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final Router router;
  private final BoardBootstrap boardBootstrap;
  private final DownReporter downReporter;
  private final Survey survey;
  private final TimeoutQueue deadlines;
  private final Map<String, List<Creation>> byBoard = new HashMap<>();

  private final Set<Creation> underWay = new HashSet<>();
  private final Set<Creation> queued = new LinkedHashSet<>();

  private int open;

  /** One survey at a time, since many foundings are slow when the servers are overloaded. */
  private boolean isSurveying;

  public CreateBoardHandler(
      List<App> apps,
      AppVersions versions,
      DirectoryMirror mirror,
      DirectoryClient directory,
      Router router,
      BoardBootstrap boardBootstrap,
      DownReporter downReporter,
      Survey survey,
      TimeoutQueue deadlines) {
    this.apps = apps;
    this.versions = versions;
    this.mirror = mirror;
    this.directory = directory;
    this.router = router;
    this.boardBootstrap = boardBootstrap;
    this.downReporter = downReporter;
    this.survey = survey;
    this.deadlines = deadlines;
    mirror.addListener(this);
  }

  public void submit(Request.CreateBoard asked, long deadlineNanos, Consumer<Answer> answer) {
    if (asked.initJson().length > ParsingPacer.SMALL_BYTES) {
      new ParsingTurn(asked, deadlineNanos, answer).await();
    } else {
      start(asked, deadlineNanos, answer);
    }
  }

  /** The wait of a request whose {@code init} may take long to build. */
  private final class ParsingTurn {
    private final Request.CreateBoard asked;
    private final long deadlineNanos;
    private final Consumer<Answer> answer;
    private final TimeoutQueue.Deadline patience;
    private boolean isOver;

    ParsingTurn(Request.CreateBoard asked, long deadlineNanos, Consumer<Answer> answer) {
      this.asked = asked;
      this.deadlineNanos = deadlineNanos;
      this.answer = answer;
      this.patience = deadlines.at((deadlines.nanos() + deadlineNanos) / 2, this::refuse);
    }

    void await() {
      router
          .parsingPacer()
          .submit(
              CREATORS,
              asked.initJson().length,
              () -> end(() -> start(asked, deadlineNanos, answer)),
              unused -> refuse());
    }

    private void refuse() {
      end(() -> answer.accept(RoutingRefusals.overloaded("too many large boards are being made")));
    }

    private void end(Runnable then) {
      if (!isOver) {
        isOver = true;
        patience.cancel();
        then.run();
      }
    }
  }

  private void start(Request.CreateBoard asked, long deadlineNanos, Consumer<Answer> answer) {
    Request.CreateBoard request = versions.withVersion(asked).retaining(asked.retainDays());

    Answer flaw = flawIn(request);
    if (flaw != null) {
      answer.accept(flaw);
    } else if (open >= MAX_OPEN) {
      answer.accept(
          RoutingRefusals.overloaded("too many boards are being made through this server"));
    } else {
      var creation = new Creation(request, deadlineNanos, answer);
      open++;
      byBoard.computeIfAbsent(request.board(), unused -> new ArrayList<>(1)).add(creation);
      creation.begin();
    }
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    List<Creation> waiting = byBoard.get(board.name());
    if (waiting != null) {
      new ArrayList<>(waiting).forEach(Creation::step);
    }
  }

  private boolean hasRoom() {
    return underWay.size() < Math.max(1, MAX_FOUNDINGS / Math.max(1, mirror.keepers().size()));
  }

  private void startQueued() {
    while (hasRoom() && !queued.isEmpty()) {
      Creation next = queued.iterator().next();
      queued.remove(next);
      underWay.add(next);
      next.step();
    }
  }

  public static boolean isValidRoster(int replicas, List<ServerId> pinned) {
    return replicas >= MIN_REPLICAS
        && replicas <= MAX_REPLICAS
        && (pinned.isEmpty()
            || (pinned.size() == replicas && new HashSet<>(pinned).size() == replicas));
  }

  private @Nullable Answer flawIn(Request.CreateBoard request) {
    List<ServerId> pinned = request.servers();
    if (request.replicas() < MIN_REPLICAS || request.replicas() > MAX_REPLICAS) {
      return malformed("replicas must be from " + MIN_REPLICAS + " to " + MAX_REPLICAS);
    }
    if (!isValidRoster(request.replicas(), pinned)) {
      return malformed(
          "servers must name " + request.replicas() + " different servers, one for each replica");
    }
    if (changeFor(request, List.of()).toJson().length > MAX_ENTRY_BYTES) {
      return new Answer.Invalid(
          Answer.Invalid.Reason.TOO_LARGE,
          "init is too large: start with less, and add the rest by edits");
    }
    Optional<App> app =
        apps.stream().filter(known -> known.name().equals(request.app())).findFirst();
    Answer obstacle = versions.obstacleTo(request);
    if (app.isEmpty()) {
      return obstacle != null
          ? obstacle
          : malformed(
              "there is no app '"
                  + request.app()
                  + "'; there are "
                  + apps.stream().map(App::name).toList());
    }
    try {
      if (app.get().create(request.initJson()) instanceof ReusedNames plan
          && plan.hasReusedNames()
          && mirror.directory().format() < Formats.REUSED_NAMES) {
        return malformed("init: leave out the reused names, or run 'upgrade finalize' first");
      }
      return obstacle;
    } catch (BadInputException e) {
      return malformed("init: " + e.getMessage());
    } catch (RuntimeException e) {
      return malformed("the application could not read init: " + e);
    }
  }

  private static DirectoryChange changeFor(Request.CreateBoard request, List<ServerId> down) {

    return new DirectoryChange.CreateBoard(
        request.board(),
        BoardSettings.of(request),
        new String(request.initJson(), UTF_8),
        down,
        null,
        request.retainDays() == 0 ? null : request.retainDays());
  }

  private static Answer retired(String board) {
    return new Answer.Invalid(
        Answer.Invalid.Reason.NOT_POSSIBLE,
        "a board "
            + board
            + " was deleted for good, and a client that was away would take a new one for it; choose another name");
  }

  private static Answer.Invalid malformed(String message) {
    return new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, message);
  }

  private final class Creation {
    private final Request.CreateBoard request;
    private final BoardSettings settings;
    private final Consumer<Answer> answer;
    private final long deadlineNanos;
    private final TimeoutQueue.Deadline deadline;

    /**
     * Until this time the request waits for missing servers to register, because a fleet's servers
     * often start together.
     */
    private final long patienceNanos;

    private boolean asking;

    /**
     * The directory's {@code seq} when it confirmed the entry, or 0. The mirror alone is not
     * enough, because the board that it shows under this name may have been deleted since.
     */
    private long enteredAtSeq;

    private boolean fresh;
    private boolean inDoubt;
    private boolean done;
    private List<ServerId> shortOfMemory = List.of();

    Creation(Request.CreateBoard request, long deadlineNanos, Consumer<Answer> answer) {
      this.request = request;
      this.settings = BoardSettings.of(request);
      this.answer = answer;
      this.deadlineNanos = deadlineNanos;
      this.deadline = deadlines.at(deadlineNanos, this::onDeadline);
      this.patienceNanos = (deadlines.nanos() + deadlineNanos) / 2;
    }

    /**
     * Starts the request. If the mirror lists the board, a barrier on the board proves that it
     * still exists, without involving the directory. If that fails, the directory is asked.
     */
    void begin() {
      BoardEntry board = mirror.directory().board(request.board());
      if (board != null
          && board.founding() == null
          && board.settings().asCreated().equals(settings)) {
        asking = true;
        router.submit(
            new Route(board.name(), board.group(), board.roster()),
            mirror.directory().format() >= Formats.BOARD_MARKS
                ? new CatalogRequest.ReadMarks(board.name())
                : new Request.Barrier(board.name()),
            Math.min(patienceNanos, deadlines.nanos() + BOARD_NANOS),
            reply -> onBoardAnswered(reply.answer()));
      } else {
        step();
      }
    }

    private void onBoardAnswered(Answer given) {
      asking = false;
      if (given instanceof CatalogAnswer.Marks now && now.marks().isDeleted()) {
        finish(Answer.Invalid.existsDeleted(request.board()));
      } else if (given instanceof Answer.Reached || given instanceof CatalogAnswer.Marks) {
        finish(new Answer.Created(false));
      } else {
        step();
      }
    }

    void step() {
      if (done || asking) {
        return;
      }
      BoardEntry board = mirror.directory().board(request.board());
      if (enteredAtSeq == 0) {
        ask();
      } else if (mirror.seq() < enteredAtSeq) {
        deadlines.after(RETRY_NANOS, this::step);
      } else if (board == null
          || board.isClosing()
          || !board.fits(settings, mirror.directory().format())) {
        fail(RoutingRefusals.overloaded("the board was deleted or resized meanwhile"));
      } else if (board.isNotedDeleted()) {
        confirmDeletion(board);
      } else if (board.founding() == null) {
        finish(new Answer.Created(fresh));
      } else {
        boardBootstrap.follow(board);
      }
    }

    /** The directory's note may be older than an undeletion, so only the board can tell. */
    private void confirmDeletion(BoardEntry board) {
      asking = true;
      router.submit(
          new Route(board.name(), board.group(), board.roster()),
          new CatalogRequest.ReadMarks(board.name()),
          deadlineNanos,
          reply -> {
            asking = false;
            if (reply.answer() instanceof CatalogAnswer.Marks) {
              onBoardAnswered(reply.answer());
            } else if (reply.answer() instanceof Answer.Refused refused) {
              fail(refused);
            } else {
              fail(RoutingRefusals.overloaded("the board could not say whether it is deleted"));
            }
          });
    }

    private void ask() {
      if (deadlines.nanos() < patienceNanos
          && mirror.directory().board(request.board()) == null
          && mirror.directory().obstacleTo(settings).isPresent()) {
        deadlines.at(Math.min(patienceNanos, deadlines.nanos() + RETRY_NANOS), this::step);
        return;
      }
      // A client's board could take a name from the backup. An empty mirror cannot rule that out.
      if (mirror.directory().cluster() == 0) {
        fail(directory.outOfReach(BoardResolver.restoring()));
      } else if (mirror.directory().isRestoring()) {
        fail(BoardResolver.restoring());
      } else if (mirror.directory().foundings() >= MAX_UNFINISHED
          && mirror.directory().board(request.board()) == null) {
        fail(
            RoutingRefusals.overloaded(
                "too many new boards wait for servers that are down or short of memory; make room, or delete them"));
      } else if (underWay.contains(this) || (queued.isEmpty() && hasRoom())) {
        underWay.add(this);
        asking = true;
        directory.submit(
            changeFor(request, downReporter.serversDown()), deadlineNanos, this::onOutcome);
      } else if (queued.add(this)) {
        deadlines.at(patienceNanos, this::refuseIfQueued);
      }
    }

    private void refuseIfQueued() {
      if (queued.contains(this)) {
        fail(RoutingRefusals.overloaded("too many boards are being founded"));
      }
    }

    private void onOutcome(Answer outcome) {
      asking = false;
      if (outcome instanceof Answer.Confirmed) {
        fresh = true;
        onEntered(outcome);
      } else if (outcome instanceof Answer.Rejected rejected) {
        onRejected(rejected);
      } else {
        inDoubt |= outcome instanceof Answer.Unknown;
        fail(directory.outOfReach(outcome));
      }
    }

    private void onEntered(Answer outcome) {
      enteredAtSeq = DirectoryClient.seqOf(outcome);
      directory.afterMirroring(outcome, this::step);
      deadlines.at(patienceNanos, this::askWhyItWaits);
    }

    private void askWhyItWaits() {
      BoardEntry board = mirror.directory().board(request.board());
      if (done || isSurveying || board == null) {
        return;
      }
      isSurveying = true;
      survey.gather(
          board.roster().servers().stream().map(ServerId::host).toList(),
          List.of(new Subject(board.group().number(), board.roster().epoch())),
          NANOSECONDS.toMillis(deadlineNanos - deadlines.nanos()) / 2,
          found -> {
            isSurveying = false;
            shortOfMemory =
                found.replicas().stream()
                    .flatMap(Report.Replica::serversShortOfMemory)
                    .distinct()
                    .sorted()
                    .toList();
          });
    }

    private void onRejected(Answer.Rejected rejected) {
      String message = rejected.message();
      switch (ChangeRejection.valueOf(rejected.reason())) {
        case STALE -> onEntered(rejected);
        case CONFLICT -> finish(conflict());
        case RETIRED -> finish(retired(request.board()));

        case UNFOUNDED -> fail(RoutingRefusals.catchingUp(message));
        case BUSY -> fail(RoutingRefusals.overloaded(message));
        default -> fail(malformed(message));
      }
    }

    private void onDeadline() {
      BoardEntry board = mirror.directory().board(request.board());
      if (board == null) {
        fail(RoutingRefusals.noMajority("the directory did not answer in time"));
      } else if (!shortOfMemory.isEmpty()) {
        fail(
            RoutingRefusals.overloaded(
                "the board is not made until " + shortOfMemory + " have the memory for it"));
      } else {
        List<ServerId> roster = board.roster().servers();
        String why = "the board is still being founded on " + roster;
        long down = downReporter.serversDown().stream().filter(roster::contains).count();
        fail(
            roster.size() - down < board.roster().majority()
                ? RoutingRefusals.noMajority(why)
                : RoutingRefusals.catchingUp(why));
      }
    }

    private void fail(Answer failure) {

      boolean mayTakeEffect = asking || fresh || inDoubt;
      finish(
          mayTakeEffect && failure instanceof Answer.Refused refused
              ? new Answer.Unknown(refused.message() + "; send the request again")
              : failure);
    }

    private Answer conflict() {
      return new Answer.Invalid(
          Answer.Invalid.Reason.CONFLICT,
          "board " + request.board() + " exists with other settings");
    }

    private void finish(Answer last) {
      if (done) {
        return;
      }
      done = true;
      deadline.cancel();
      open--;
      queued.remove(this);
      if (underWay.remove(this) && !queued.isEmpty()) {
        deadlines.after(0, CreateBoardHandler.this::startQueued);
      }
      List<Creation> waiting = requireNonNull(byBoard.get(request.board()));
      waiting.remove(this);
      if (waiting.isEmpty()) {
        byBoard.remove(request.board());
      }
      answer.accept(last);
    }
  }
}
