package tessera.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BoardHead;
import tessera.api.BoardHead.Trust;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogAnswer.Surveyed.Word;
import tessera.api.CatalogRequest;
import tessera.api.Globs;
import tessera.api.Report;
import tessera.api.Request;
import tessera.api.Siblings;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardSearch;
import tessera.board.BoardTable;
import tessera.board.machine.BoardStateMachine;
import tessera.control.survey.SurveyRound;
import tessera.directory.DirectoryApp;
import tessera.group.api.Group;
import tessera.liveness.Liveness;
import tessera.liveness.Liveness.Verdict;
import tessera.routing.Slices;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/** Answers surveys of heads, for one server's lanes and for the servers that it delegates to. */
final class HeadReporter {
  /** A step looks at this many replicas, or searches about this much of their heap. */
  private static final int REPLICAS_PER_SLICE = 192;

  private static final long SEARCHED_BYTES_PER_SLICE = 512 << 10;

  private final SurveyRound.Means means;
  private final Siblings<HeadReporter> lanes;
  private final BoardTable boards;
  private final Liveness liveness;
  private final BooleanSupplier isFenced;
  private final Clock clock;

  HeadReporter(
      SurveyRound.Means means,
      Siblings<HeadReporter> lanes,
      BoardTable boards,
      Liveness liveness,
      BooleanSupplier isFenced,
      Clock clock) {
    this.means = means;
    this.lanes = lanes;
    this.boards = boards;
    this.liveness = liveness;
    this.isFenced = isFenced;
    this.clock = clock;
  }

  /** Calls back exactly once, with what the servers have said by the survey's timeout. */
  void gather(CatalogRequest.SurveyHeads survey, Consumer<CatalogAnswer.Surveyed> done) {
    new Round(survey, done).begin();
  }

  private void report(CatalogRequest.SurveyHeads survey, Consumer<List<Word>> done) {
    var own = new OwnWords(survey);
    Slices.takeSteps(own::step, clock, () -> done.accept(own.words));
  }

  /**
   * A follower speaks for its board only while it lacks a sequencer. It then also wakes its group,
   * which would otherwise put off the view change until somebody uses the board.
   */
  private @Nullable Trust trustIn(Board board) {
    Group group = board.group();
    ServerId sequencer = group.sequencer();
    boolean isLed =
        group.status() == Group.Status.MEMBER
            && sequencer != null
            && (group.isSequencer() || liveness.verdict(sequencer) == Verdict.ALIVE);
    if ((isLed && !group.isSequencer()) || group.id().equals(DirectoryApp.GROUP)) {
      return null;
    } else if (!isLed) {
      group.onWanted();
    }
    if (board.isSealed() || group.isFrozen()) {
      return null;
    } else if (!board.canTakeEdits()) {
      return board.tellsSizeWhileStalled() ? Trust.NONE : null;
    } else if (!isLed) {
      return Trust.UNSURE;
    }
    return group.hasUndelivered(any -> true) ? Trust.BUSY : Trust.CURRENT;
  }

  /** This lane's words, slice by slice. */
  private final class OwnWords {
    final List<Word> words = new ArrayList<>();
    private final List<CatalogRequest.SurveyHeads.Scan> scans;
    private final Set<Integer> labelled;
    private final Iterator<Board> rest;
    private long searchedBytes;

    OwnWords(CatalogRequest.SurveyHeads survey) {
      this.scans = survey.scans();
      this.labelled = new HashSet<>(survey.labelled());
      this.rest =
          (isFenced.getAsBoolean() ? List.<Board>of() : List.copyOf(boards.all())).iterator();
    }

    boolean step() {
      searchedBytes = 0;
      for (int left = REPLICAS_PER_SLICE;
          left > 0 && searchedBytes < SEARCHED_BYTES_PER_SLICE && rest.hasNext();
          left--) {
        Board board = rest.next();
        Trust trust = board.equals(boards.get(board.group().id())) ? trustIn(board) : null;
        if (trust != null) {
          words.add(wordOf(board, trust));
        }
      }
      return rest.hasNext();
    }

    private Word wordOf(Board board, Trust trust) {
      BoardStateMachine machine = board.machine();
      int group = board.group().id().number();
      var head =
          new BoardHead(
              trust,
              board.seq(),
              board.jumps().lastEnd(),
              machine.eraId(),
              board.contentBytes(),
              board.isDeleted());
      boolean showsLabels = !labelled.isEmpty() && labelled.contains(group);
      return new Word(
          group,
          board.group().roster().era(),
          head,
          machine.labelsDigest(),
          machine.marksBytes(),
          showsLabels ? board.marks().labels() : Map.of(),
          scans.isEmpty() || trust == Trust.NONE ? List.of() : hitsOn(board));
    }

    private List<Integer> hitsOn(Board board) {
      var hits = new ArrayList<Integer>(0);
      for (int i = 0; i < scans.size(); i++) {
        if (Globs.matches(scans.get(i).glob(), board.name())) {
          searchedBytes += board.memoryBytes();
          if (new BoardSearch(board, scans.get(i).search()).mayHaveMatch()) {
            hits.add(i);
          }
        }
      }
      return hits;
    }
  }

  private final class Round extends SurveyRound {
    private final CatalogRequest.SurveyHeads survey;
    private final Consumer<CatalogAnswer.Surveyed> done;
    private final List<Word> words = new ArrayList<>();
    private int silentLanes;

    Round(CatalogRequest.SurveyHeads survey, Consumer<CatalogAnswer.Surveyed> done) {
      super(
          means,
          survey.servers().stream().map(Report.Site::server).toList(),
          survey.servers(),
          survey.timeoutMillis());
      this.survey = survey;
      this.done = done;
    }

    @Override
    protected Request surveyOf(List<ServerId> share, List<Report.Site> sites, long timeoutMillis) {
      return new CatalogRequest.SurveyHeads(
          sites, timeoutMillis, survey.labelled(), survey.scans());
    }

    @Override
    protected boolean add(Answer answer) {
      if (!(answer instanceof CatalogAnswer.Surveyed found)) {
        return false;
      }
      words.addAll(found.words());
      return true;
    }

    /** A lane that is late is left out, so that it does not hide the boards of the others. */
    @Override
    protected void examineSelf(Runnable then) {
      silentLanes = lanes.count();
      TimeoutQueue.Deadline timeout =
          means
              .deadlines()
              .after(
                  MILLISECONDS.toNanos(survey.timeoutMillis()),
                  () -> {
                    silentLanes = 0;
                    then.run();
                  });
      Consumer<List<Word>> onLane =
          found -> {
            if (silentLanes > 0) {
              words.addAll(found);
              if (--silentLanes == 0) {
                timeout.cancel();
                then.run();
              }
            }
          };
      for (int lane = 0; lane < lanes.count(); lane++) {
        Consumer<List<Word>> back = lanes.callbackFrom(lane, onLane);
        lanes.tell(lane, reporter -> reporter.report(survey, back));
      }
    }

    @Override
    protected void finish() {
      done.accept(new CatalogAnswer.Surveyed(words));
    }
  }
}
