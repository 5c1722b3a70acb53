package tessera.board.machine;

import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Answer.Refused;
import tessera.api.Comeback;
import tessera.api.MultiBoardStep;
import tessera.app.Rejection;
import tessera.base.Formats;
import tessera.group.api.Group;

/** Builds the answers with which a replica refuses a request or aborts an edit. */
public final class BoardRefusals {
  /** The answer to an edit whose name a different edit has taken. */
  public static final Answer REUSED =
      new Answer.Invalid(
          Answer.Invalid.Reason.REUSED,
          "a different edit has already used this \"client\" and \"n\", so this one is not applied;"
              + " give each edit a new n, and each run of a program a new random client");

  public static final Answer AT_REQUIRED =
      new Answer.Invalid(
          Answer.Invalid.Reason.MALFORMED,
          "this board requires \"at\", the time at which the edit was first sent, in Unix milliseconds");

  /** The answer to an attempt that may be the edit which has its name, or a different one. */
  static final Answer INCOMPARABLE =
      new Answer.Invalid(
          Answer.Invalid.Reason.EXPIRED,
          "an edit of this name was judged, but the board has lost edits since and cannot compare"
              + " their versions; its history tells what became of the edit");

  /** The vote of a board that knows a different edit by that name. No client sees it. */
  static final Answer.Rejected VOTE_ON_REUSED =
      new Answer.Rejected(
          "", MultiBoardStep.NO_SEQ, AppliedParts.APPLIED, "a different edit has its name");

  /** The vote of a board on which the edit's client has settled it. No client sees it. */
  static final Answer.Rejected VOTE_ON_SETTLED =
      new Answer.Rejected("", -2, AppliedParts.APPLIED, "its client has settled it");

  static final Answer NO_PREDECESSOR =
      new Refused(
          Refused.Reason.OUT_OF_ORDER,
          "the edit that it follows has not been judged on this board, was held, or is settled;"
              + " resend it after that one, or without \"follows\" once that one has ended",
          0);

  static final Answer NO_SUCH_VERSION =
      new Refused(
          Refused.Reason.OUT_OF_ORDER,
          "a negative \"ifVersion\" names an edit that has not been applied to this board alone,"
              + " or is settled; put in that edit's seq once it is confirmed",
          0);

  private static final int SOON_MILLIS = 20;
  private static final int LATER_MILLIS = 100;

  /** The replica goes on with the read, and no other need begin it. */
  public static final Answer STILL_READING =
      new Answer.Refused(
          Answer.Refused.Reason.OVERLOADED, "the history is still being read; ask again", 1);

  public static final Rejection OF_OTHER_ERA =
      new Rejection(
          "changed", "it names a version from before a loss or a restore; read the board again");

  private BoardRefusals() {}

  public static Rejection notAt(long ifSeq, long seq) {
    return new Rejection("changed", "the board is at seq " + seq + ", not " + ifSeq);
  }

  /** Returns the refusal for a replica that is stalled, or that lacks the requested data. */
  public static Answer unfit(Group group) {
    return switch (group.status()) {
      case STALLED -> noMajority(group);
      case DIVERGED -> catchingUp("differs from its peers, and is being mended", LATER_MILLIS);
      case CATCHING_UP -> catchingUp("is catching up with its group", LATER_MILLIS);
      case MEMBER, CHANGING_VIEW -> catchingUp("has not come that far yet", SOON_MILLIS);
    };
  }

  public static Answer noMajority(Group group) {
    return new Refused(Refused.Reason.NO_MAJORITY, whyStalled(group), LATER_MILLIS);
  }

  public static String whyStalled(Group group) {
    var outgrown = group.roster().servers().stream().filter(group::lacksMemoryAt).toList();
    var missing = group.waitingFor();
    return "this server is out of touch with a majority of the board's replicas"
        + (missing.isEmpty() ? "" : "; it is waiting for " + missing)
        + (outgrown.isEmpty() ? "" : "; the board has outgrown the memory of " + outgrown);
  }

  /** The vote of a board on a part that it has applied before. */
  public static Answer.Rejected applied(String board, long seq) {
    return new Answer.Rejected(board, seq, AppliedParts.APPLIED, "it is applied already");
  }

  /** Recognizes {@link #REUSED} and {@link #VOTE_ON_REUSED}, however a log has worded them. */
  public static boolean saysReused(@Nullable Answer given) {
    return given instanceof Answer.Rejected vote
        ? vote.reason().equals(AppliedParts.APPLIED) && vote.seq() == MultiBoardStep.NO_SEQ
        : given instanceof Answer.Invalid invalid
            && invalid.reason() == Answer.Invalid.Reason.REUSED;
  }

  static boolean saysSettled(Answer.Rejected vote) {
    return vote.reason().equals(AppliedParts.APPLIED) && vote.seq() == VOTE_ON_SETTLED.seq();
  }

  public static Answer silentVoter() {
    return new Refused(
        Refused.Reason.NO_MAJORITY,
        "its first board has lost edits, and another has not said whether it applied its part",
        LATER_MILLIS);
  }

  public static Answer unverifiedShare(String board) {
    return new Refused(
        Refused.Reason.NO_MAJORITY,
        "an earlier attempt was applied, but board " + board + " has not said that it still has it",
        LATER_MILLIS);
  }

  public static Answer noRoomToGrow() {
    return overloaded(
        "a server of this board is short of memory, so the board may not grow; shrink or purge boards, or add servers");
  }

  public static Answer overloaded(String why) {
    return new Refused(Refused.Reason.OVERLOADED, why, LATER_MILLIS);
  }

  public static boolean saysOverloaded(Answer given) {
    return given instanceof Refused refused && refused.reason() == Refused.Reason.OVERLOADED;
  }

  public static Answer inDoubt(String board) {
    return new Refused(
        Refused.Reason.IN_DOUBT,
        "board "
            + board
            + " has not heard how a multi-board edit ended, or cannot apply it; meanwhile it serves only single-board edits, atLeast reads and watchers",
        LATER_MILLIS);
  }

  public static Answer.Rejected aborted(String board, String why) {
    return new Answer.Rejected(board, 0, Answer.Rejected.ABORTED, why);
  }

  /** A deleted board's vote before {@link Formats#NAMED_OBSTACLES}. Logs have these words. */
  static Answer.Rejected oldVoteOfDeleted(String board) {
    return aborted(board, "board " + board + " was deleted");
  }

  static boolean isOldVoteOfDeleted(@Nullable Answer given) {
    return given instanceof Answer.Rejected no
        && no.reason().equals(Answer.Rejected.ABORTED)
        && no.equals(oldVoteOfDeleted(no.board()));
  }

  /**
   * Returns the objection with the higher priority: a part that is applied or settled comes first,
   * then a reused name, then "held", then any permanent reason, then "aborted".
   */
  public static Answer.Rejected higherPriority(
      Answer.Rejected one, Answer.@Nullable Rejected other) {
    return other == null || weight(one) >= weight(other) ? one : other;
  }

  private static int weight(Answer.Rejected objection) {
    if (objection.reason().equals(AppliedParts.APPLIED)) {
      return saysReused(objection) ? 3 : 4;
    }
    return objection.reason().equals(Rejection.HELD) ? 2 : objection.isWorthRetrying() ? 0 : 1;
  }

  /**
   * The outcome of a multi-board edit of which an accepted loss took a part or the decision. It is
   * neither confirmed nor rejected, and this answer sends a client to the histories.
   */
  public static Answer partlyLost() {
    return new Answer.Invalid(
        Answer.Invalid.Reason.EXPIRED,
        "one of its boards has lost edits since; their histories tell where it is applied");
  }

  /** The answer to an attempt at a multi-board edit whose decider has had a loss since it began. */
  public static Answer overtakenByLoss() {
    return new Answer.Unknown("its first board has lost edits while it was under way");
  }

  /** The answer to a step that names a later era of this board than the replica is in. */
  public static Answer earlierEra() {
    return catchingUp("is in an earlier era than the one that took part in the edit", LATER_MILLIS);
  }

  static Answer stillApplying() {
    return catchingUp("has yet to hear that all of the edit's boards have applied it", SOON_MILLIS);
  }

  public static Answer sealed() {
    return catchingUp("is being deleted", LATER_MILLIS);
  }

  /** Only a replica that has copied all that its peers keep can say that an edit is gone. */
  public static Answer stillCopying() {
    return catchingUp("is still copying the board's history", LATER_MILLIS);
  }

  /** The answer of a replica whose history may begin later than the board's. */
  public static Answer lacksOldestEdits() {
    return catchingUp("lacks old edits that another server may keep", LATER_MILLIS);
  }

  public static Answer unknownAge() {
    return catchingUp("hears too few clocks to tell whether the edit has expired", LATER_MILLIS);
  }

  static Answer closedTime() {
    return catchingUp(
        "cannot tell the edit from those that it has forgotten, whose clocks showed the same time",
        LATER_MILLIS);
  }

  public static Answer closed() {
    return catchingUp("has been dissolved", SOON_MILLIS);
  }

  private static Answer catchingUp(String predicate, int retryAfterMillis) {
    return new Refused(Refused.Reason.CATCHING_UP, "this replica " + predicate, retryAfterMillis);
  }

  public static Answer keptCopy(String board) {
    return new Answer.Invalid(
        Answer.Invalid.Reason.READ_ONLY,
        board
            + " is the name of a kept copy, which can only be read by itself, or deleted;"
            + " redo its edits on the original board");
  }

  public static Answer displaced(String board) {
    return new Answer.Invalid(
        Answer.Invalid.Reason.NOT_POSSIBLE,
        "board " + board + " can only be read or deleted; copy its state to a new board");
  }

  /** Backups leave such a board out. Other boards and clients must expect it to come back. */
  public static Answer writtenOff(String board) {
    return Comeback.LOST_SERVER.answer(
        Answer.Invalid.Reason.NO_SUCH_BOARD, "there is no board " + board);
  }

  public static boolean saysWrittenOff(Answer given) {
    return given instanceof Answer.Invalid invalid && invalid.comeback() == Comeback.LOST_SERVER;
  }

  /** Whether the answer to a request for a board says that it is gone for good. */
  public static boolean saysPurged(Answer given) {
    return given instanceof Answer.Invalid invalid
        && invalid.reason() == Answer.Invalid.Reason.NO_SUCH_BOARD
        && invalid.comeback() == Comeback.NONE;
  }
}
