package tessera.api;

/** How a board that an answer denies may come back. Code decides by this, and not by a message. */
public enum Comeback {
  /** The board is gone for good, or the answer is about something else. */
  NONE(""),
  UNDELETION(" is deleted; `tessera board undelete` brings it back"),
  /** The board is written off. */
  LOST_SERVER(", unless one of its lost servers returns");

  /**
   * Earlier releases, their backup commands and their directories know a comeback only by these
   * words. So they are its encoding, and must not change.
   */
  private final String ending;

  Comeback(String ending) {
    this.ending = ending;
  }

  public Answer.Invalid answer(Answer.Invalid.Reason reason, String beginning) {
    return new Answer.Invalid(reason, beginning + ending, this);
  }

  /** Returns the text in which {@link #decode} finds this, however the message is worded. */
  String encode(String message) {
    return message.endsWith(ending) ? message : message + ending;
  }

  static Answer.Invalid decode(Answer.Invalid.Reason reason, String text) {
    boolean isOfBoard =
        reason == Answer.Invalid.Reason.NO_SUCH_BOARD || reason == Answer.Invalid.Reason.CONFLICT;
    for (Comeback comeback : values()) {
      if (isOfBoard && comeback != NONE && text.endsWith(comeback.ending)) {
        return new Answer.Invalid(reason, text, comeback);
      }
    }
    return new Answer.Invalid(reason, text);
  }
}
