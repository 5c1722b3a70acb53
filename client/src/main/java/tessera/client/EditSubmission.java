package tessera.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.client.retry.SendWindow;

/**
 * One edit, from its first attempt to its outcome.
 *
 * <p>The client's retry timeout (its patience) applies only while the edit is known to have had no
 * effect. Once an attempt has gone unanswered, the edit is resent indefinitely, because giving up
 * would leave the user in doubt and would let the next edit overtake it.
 */
final class EditSubmission extends RetryingRequest {
  /** How far ahead of a server's clock the API lets {@code at} be. */
  private static final long MAX_AHEAD_MILLIS = 60_000;

  /** The API lets an edit name this many earlier tries. */
  private static final int MAX_EARLIER_TRIES = 16;

  private final EditQueue edits;
  private final Edit edit;
  private final List<String> orderedBoards;
  private final Consumer<Outcome> done;
  private final long ticket;

  /** See {@link Session#editLatest}. */
  @Nullable String key;

  /**
   * The edit's number. It is zero until the edit is first sent, and again after a rejection that
   * can be retried.
   */
  private long n;

  /**
   * The numbers that were rejected after an attempt had gone unanswered. The survivor of a loss may
   * yet apply that attempt, so each request names them, and they are not settled.
   */
  private List<Long> earlierTries = List.of();

  private long atMillis;

  /** The era that the latest attempt has named as {@code sentIn}. */
  private String sentIn = "";

  private boolean hasSoughtFeatures;
  private boolean isRestamped;
  private boolean wasUnanswered;

  /** How many early attempts under this number may have had an effect. */
  private int earlyDoubts;

  private @Nullable EarlyAttempt early;

  /** The window in which this edit holds a slot. An ordered edit needs none. */
  private @Nullable SendWindow<EditSubmission> window;

  private long sentNanos;
  private long attemptMillis = ATTEMPT_MILLIS;

  /** For each board, a seq from before the first attempt, at which a history search can start. */
  private final long[] seqsBefore;

  /** The eras of those. */
  private final @Nullable SeenEra[] erasBefore;

  /** For each board, the era in which the edit was made. It says what the edit's versions mean. */
  private final @Nullable SeenEra[] eras;

  EditSubmission(EditQueue edits, Edit edit, List<String> orderedBoards, Consumer<Outcome> done) {
    super(edits.pool, edit.boards().get(0));
    this.edits = edits;
    this.edit = edit;
    this.orderedBoards = orderedBoards;
    this.done = done;
    this.ticket = edits.nextTicket();
    this.seqsBefore = new long[edit.boards().size()];
    this.erasBefore = new SeenEra[seqsBefore.length];
    this.eras = new SeenEra[seqsBefore.length];
    for (int i = 0; i < eras.length; i++) {
      String id = edit.boards().get(i);
      eras[i] =
          edit.eraOn(id).isEmpty()
              ? edits.seen.markOf(id).eraOf(edit)
              : new SeenEra(edit.eraOn(id), SeenEra.WHOLE);
    }
  }

  /** The boards on which this edit is ordered among the session's edits. */
  List<String> orderedBoards() {
    return orderedBoards;
  }

  List<String> boards() {
    return edit.boards();
  }

  /** Numbers a session's edits in the order in which they were made. */
  long ticket() {
    return ticket;
  }

  long n() {
    return n;
  }

  int chars() {
    return edit.members().length();
  }

  boolean mayFollow() {
    return edit.mayFollow() && (!edit.hasIfSeq() || pool.features.isKnown(Features.IF_SEQ));
  }

  /** An edit with {@code ifSeq} waits until its cluster is known to heed that. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Its failure becomes the outcome.
  void send() {
    if (!edit.hasIfSeq() || hasSoughtFeatures) {
      super.send();
      return;
    }
    hasSoughtFeatures = true;
    pool.features
        .seek(edit.isRevert() ? Features.REVISIONS : Features.IF_SEQ)
        .whenComplete(
            (unused, failure) -> {
              if (pool.features.isKnown(Features.IF_SEQ)) {
                send();
              } else {
                TesseraException no =
                    failure != null && failure.getCause() instanceof TesseraException cause
                        ? cause
                        : Features.lack();
                giveUp(no.reason(), String.valueOf(no.getMessage()));
              }
            });
  }

  /** Called once, when every earlier edit of its boards has an outcome. */
  void onTurn() {
    beginPatienceAt(pool.environment.nanos());
    if (early == null) {
      send();
    } else {
      early.onTurn();
    }
  }

  void sendEarly(ServerLink link, long follows) {
    earlyDoubts++;
    attemptMillis = attemptMillisOn(link);
    early = new EarlyAttempt(this, link, follows);
    link.send(early);
  }

  /** The edit keeps its number, so it is applied only once even if that attempt succeeds. */
  void abandonEarlyAttempt() {
    early = null;
  }

  void onEarlyAttemptWithoutEffect(long attemptsN) {
    if (attemptsN == n) {
      earlyDoubts--;
    }
  }

  void onEarlyAnswer(ServerLink link, ServerMessage answer) {
    // Without "follows" an invalid edit may be valid, if only because it is shorter.
    if ((answer.status.equals("refused") && answer.reason.equals("out_of_order"))
        || answer.status.equals("invalid")) {
      edits.rewindTo(this);
      send();
    } else {
      onAnswer(link, answer);
    }
  }

  @Override
  @Nullable ServerLink chooseLink() {
    ServerLink link = mayBeFollowed() ? pool.linkForPipeline(board) : super.chooseLink();
    // The link may be silent because it still carries the last copy, which another would prolong.
    return link != null && link.isSilent() && isLarge() ? null : link;
  }

  @Override
  public long uploadMillis() {
    return chars() * MAX_MILLIS_PER_CHAR;
  }

  @Override
  void sendOn(ServerLink link) {
    if (n == 0 && link.isTimeStale()) {
      // With a time from before a sleep, the edit would have expired at its first attempt.
      link.refreshTime(isFresh -> onTimeAfterSleep(link, isFresh));
      return;
    }
    attemptMillis = attemptMillisOn(link);
    super.sendOn(link);
    if (mayBeFollowed()) {
      edits.pipelineOf(board).onFirstSent(link);
    }
  }

  private long attemptMillisOn(ServerLink link) {
    boolean mayQueue = pool.patienceNanos >= MILLISECONDS.toNanos(BUSY_ATTEMPT_MILLIS);
    return mayQueue && link.isBusy() ? BUSY_ATTEMPT_MILLIS : ATTEMPT_MILLIS;
  }

  private void onTimeAfterSleep(ServerLink link, boolean isFresh) {
    if (isFresh) {
      send();
    } else {
      onAnswer(link, ServerMessage.local("refused", ServerLink.UNREACHABLE, "no time was told"));
    }
  }

  /** After a setback the edit goes alone, as a probe. */
  private boolean mayBeFollowed() {
    return orderedBoards.size() == 1 && setbacks() == 0 && !edit.isRevert();
  }

  /** A queue ends together if its boards are down, or each of its edits would add a patience. */
  @Override
  boolean hasPatience() {
    return super.hasPatience() && !(isOlderThanPatience() && edits.hasGivenUpOn(boards()));
  }

  private boolean isInDoubt() {
    return wasUnanswered || earlyDoubts > 0;
  }

  void onSlotGranted(SendWindow<EditSubmission> granting) {
    window = granting;
    if (setbacks() == 0) {
      beginPatienceAt(pool.environment.nanos());
      send();
    } else {
      onBackoffEnded();
    }
  }

  @Override
  void onRetrying(ServerMessage setback) {
    if (setback.reason.equals("overloaded")) {
      orderedBoards.forEach(ordered -> edits.pipelineOf(ordered).onOverloaded());
    }
    edits.rewindTo(this);
    if (window != null && !isFailover(setback) && !window.onFailure()) {
      window = null;
    }
  }

  @Override
  void onBackoffEnded() {
    if (orderedBoards.isEmpty() && window == null) {
      edits.awaitSlotAgain(this);
    } else {
      super.onBackoffEnded();
    }
  }

  private void freeSlot(boolean isAnswered) {
    SendWindow<EditSubmission> held = window;
    window = null;
    if (held != null) {
      if (isAnswered) {
        held.onSuccess(pool.environment.nanos() - sentNanos);
      } else {
        held.release();
      }
      edits.fill(boards(), held);
    }
  }

  @Override
  public void transmit(Environment.Connection connection, long ref, long serverMillis) {
    sentNanos = pool.environment.nanos();
    if (edit.isRevert()) {
      connection.http(
          ref, "POST", "/v1/boards/" + board + "/revert", '{' + fields(serverMillis, 0));
    } else {
      connection.send(toRequest(ref, serverMillis, 0));
    }
  }

  String toRequest(long ref, long serverMillis, long follows) {
    return "{\"type\":\"edit\",\"ref\":" + ref + ',' + fields(serverMillis, follows);
  }

  /** Returns the rest of a request. It numbers and stamps the edit, unless an earlier one has. */
  private String fields(long serverMillis, long follows) {
    if (n == 0) {
      n = edits.numbering.next(boards());
      atMillis = serverMillis;
      for (int i = 0; earlierTries.isEmpty() && i < seqsBefore.length; i++) {
        SeenSeqs.Mark mark = edits.seen.markOf(boards().get(i));
        seqsBefore[i] = mark.seq();
        erasBefore[i] = mark.era();
        eras[i] = eras[i] != null ? eras[i] : mark.eraOf(edit);
      }
    }
    String name = "\"client\":\"" + edits.client + "\",\"n\":" + n + ",\"at\":" + atMillis;
    if (edit.isRevert() && !pool.features.isKnown(Features.REVISIONS)) {
      return name + edit.fields() + '}';
    }
    sentIn = edits.eraOf(decider());
    return name
        + ",\"settled\":"
        + edits.numbering.settled(boards())
        + (follows == 0 ? "" : ",\"follows\":" + follows)
        + (earlierTries.isEmpty() ? "" : retriesField())
        + eraField()
        + ",\"sentIn\":\""
        + sentIn
        + '"'
        + (edit.isRevert() ? "" : ",\"timeoutMs\":" + attemptMillis)
        + edit.fields()
        + '}';
  }

  private String eraField() {
    if (eras.length == 1) {
      return eras[0] == null ? "" : ",\"era\":" + eras[0].toJson();
    }
    var field = new StringJoiner(",", ",\"era\":{", "}").setEmptyValue("");
    for (int i = 0; i < eras.length; i++) {
      if (eras[i] != null) {
        field.add('"' + boards().get(i) + "\":" + eras[i].toJson());
      }
    }
    return field.toString();
  }

  /** The board that keeps the edit's outcome. */
  private String decider() {
    return boards().size() == 1 ? board : Collections.min(boards());
  }

  private String retriesField() {
    return earlierTries.stream()
        .map(earlier -> "{\"client\":\"" + edits.client + "\",\"n\":" + earlier + "}")
        .collect(joining(",", ",\"retries\":[", "]"));
  }

  private List<Long> allNumbers() {
    return Stream.concat(earlierTries.stream(), Stream.of(n)).toList();
  }

  @Override
  boolean shouldRetry(ServerMessage setback) {
    // A refusal says nothing about earlier attempts, so it never clears the doubt.
    wasUnanswered |= setback.status.equals("unknown");
    // A board that refuses may be about to go on from a survivor that has an earlier try.
    return isInDoubt() || !earlierTries.isEmpty() || hasPatience();
  }

  @Override
  void onOutcome(ServerLink link, ServerMessage answer) {
    if (!answer.status.equals("invalid")) {
      leaveIfOverloaded(link);
      freeSlot(true);
    }
    switch (answer.status) {
      case "confirmed" -> onConfirmed(answer);
      case "rejected" -> onRejected(answer);
      default -> onInvalid(link, answer);
    }
  }

  /** Before format 13 an answer names no earlier try, so only the history tells which it was. */
  @SuppressWarnings("FutureReturnValueIgnored") // Its failure is handled.
  private void onConfirmed(ServerMessage answer) {
    Map<String, Long> seqs = answer.seqs;
    if (earlierTries.isEmpty() || answer.appliedN != 0) {
      finish(new Outcome.Confirmed(earlierTries.isEmpty() ? n : answer.appliedN, seqs));
      return;
    }
    long seq = seqs.getOrDefault(board, 0L);
    edits
        .queries
        .history(board, seq - 1, 1)
        .exceptionally(failure -> List.of())
        .thenAccept(
            page -> {
              boolean isFound = !page.isEmpty() && page.get(0).seq() == seq;
              finish(new Outcome.Confirmed(isFound ? page.get(0).n() : 0, seqs));
            });
  }

  /**
   * A saturated member refuses nothing, because the window shrinks first. Its sessions would keep
   * their backlog while other members had time to spare. A multi-board edit says little about one
   * server, since it also waits for its other boards.
   */
  private void leaveIfOverloaded(ServerLink link) {
    long nowNanos = pool.environment.nanos();
    if (window != null && window.isHeldBackBy(nowNanos - sentNanos) && boards().size() == 1) {
      pool.routes.leaveOverloaded(board, link.server(), nowNanos);
    }
  }

  private void onRejected(ServerMessage answer) {
    // A survivor applies a multi-board edit only if its decision was known to be final.
    boolean maySurvive = isInDoubt() && boards().size() == 1;
    wasUnanswered = false;
    earlyDoubts = 0;
    if (!answer.reason.equals("held") && !answer.reason.equals("aborted")) {
      if (answer.reason.equals("changed") && boards().contains(answer.board)) {
        edits.seen.markOf(answer.board).onChanged(edit);
      }
      edits.onJudged(boards());
      finish(new Outcome.Rejected(answer.board, answer.seq, answer.reason, answer.message));
      return;
    }
    edits.rewindTo(this);
    if (maySurvive) {
      earlierTries = allNumbers();
    }
    if (hasPatience() && earlierTries.size() <= MAX_EARLIER_TRIES) {
      retryAsNewEdit(answer);
    } else {
      giveUp(answer.reason, answer.message);
    }
  }

  private void retryAsNewEdit(ServerMessage answer) {
    if (!earlierTries.contains(n)) {
      edits.numbering.settle(boards(), n);
    }
    n = 0;
    pool.counters.retries.increment();
    sendAfterBackoff(answer);
  }

  private void onInvalid(ServerLink link, ServerMessage answer) {
    edits.rewindTo(this);
    boolean mayBeApplied = isInDoubt() || !earlierTries.isEmpty();
    if (answer.isBeforeLoss && !answer.era.isEmpty()) {
      edits.onEraTold(decider(), answer.era);
    }
    // Learning the era is no attempt, so it is not left out for lack of patience.
    boolean isToldEra = !answer.era.isEmpty() && !isRestamped;
    if (answer.isBeforeLoss && (mayBeApplied || isToldEra || hasPatience())) {
      restamp(link, answer);
    } else if (mayBeApplied && answer.reason.equals("expired")) {
      searchHistory(link, answer);
    } else if (hasPatience()
        && (answer.reason.equals("expired") || answer.reason.equals("malformed"))) {
      // The server's clock may have been adjusted since the link last read it.
      link.refreshTime(isFresh -> onTimeRefreshed(link, isFresh, answer));
    } else if (isInDoubt() && hasPatience()) {
      resendElsewhere(link, answer);
    } else {
      giveUp(answer.reason, answer.message);
    }
  }

  /** Tells the board that the edit has had no outcome. A second time, this clock must be slow. */
  private void restamp(ServerLink link, ServerMessage answer) {
    atMillis = Math.max(atMillis, link.serverMillis());
    if (isRestamped) {
      resendElsewhere(link, answer);
    } else {
      isRestamped = true;
      send();
    }
  }

  /** An earlier attempt may have been valid, if the fault lies with this server or the token. */
  private void resendElsewhere(ServerLink link, ServerMessage answer) {
    pool.routes.moveOn(board, link.server(), pool.environment.nanos());
    sendAfterBackoff(answer);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The search never fails: it answers Unknown.
  private void searchHistory(ServerLink link, ServerMessage expiry) {
    var search = new HistorySearch(edits, link.subject(), allNumbers(), erasBefore);
    link.refreshTime(unused -> {});
    Pipeline pipeline = orderedBoards.size() == 1 ? edits.pipelineOf(board) : null;
    if (pipeline != null) {
      seqsBefore[0] = Math.max(seqsBefore[0], pipeline.clearSeq);
    }
    search
        .outcome(boards(), seqsBefore)
        .thenAccept(
            outcome -> {
              if (pipeline != null) {
                pipeline.clearSeq = Math.max(pipeline.clearSeq, search.clearSeq());
              }
              boolean isOvertaken = pipeline != null && search.isPastOpenEdit();
              boolean isMisdated = link.serverMillis() - atMillis > MAX_AHEAD_MILLIS;
              if (outcome instanceof Outcome.Failed
                  && isMisdated
                  && hasPatience()
                  && !isOvertaken) {
                retryExpired(expiry);
              } else {
                finish(outcome);
              }
            });
  }

  /** The edit is young, but had an old time. No attempt so far was applied, or ever will be. */
  private void retryExpired(ServerMessage expiry) {
    wasUnanswered = false;
    earlyDoubts = 0;
    retryAsNewEdit(expiry);
  }

  /** If the clock is not to blame, every server would say the same, and later edits are waiting. */
  private void onTimeRefreshed(ServerLink link, boolean isFresh, ServerMessage answer) {
    boolean isOff = Math.abs(atMillis - link.serverMillis()) > MAX_AHEAD_MILLIS / 2;
    boolean isAhead = isOff && atMillis > link.serverMillis();
    if (isInDoubt() && (isAhead || !isFresh)) {
      resendElsewhere(link, answer);
    } else if (isOff && !isInDoubt()) {
      retryAsNewEdit(answer);
    } else {
      giveUp(answer.reason, answer.message);
    }
  }

  @Override
  void giveUp(String reason, String message) {
    if (!hasPatience()) {
      edits.onGivenUp(boards());
    }
    finish(
        isInDoubt()
            ? new Outcome.Unknown(reason + ": " + message)
            : new Outcome.Failed(reason, message));
  }

  void onReplaced() {
    done.accept(new Outcome.Failed("replaced", "a newer edit with the same key took its place"));
  }

  private void finish(Outcome outcome) {
    for (long earlier : earlierTries) {
      edits.numbering.settle(boards(), earlier);
    }
    edits.numbering.settle(boards(), n);
    if (outcome instanceof Outcome.Confirmed confirmed) {
      edits.onJudged(boards());
      for (String id : boards()) {
        // A board applies an attempt only in the era that it names.
        boolean showsEra =
            id.equals(decider()) && !wasUnanswered && earlyDoubts <= 1 && earlierTries.isEmpty();
        edits.queries.onConfirmed(
            id,
            confirmed.seqs().getOrDefault(id, 0L),
            showsEra && edits.seen.markOf(id).era() == null ? sentIn : "");
      }
    }
    edits.leaveQueues(this);
    done.accept(outcome);
    edits.startReady();
    freeSlot(false);
  }
}
