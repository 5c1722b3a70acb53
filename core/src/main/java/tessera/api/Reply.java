package tessera.api;

import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;

/**
 * An answer with a routing hint.
 *
 * @param sooner a server that would have answered sooner, if one is known
 * @param isOvertaken whether a change is confirmed, but a later one of the same thing stands
 */
public record Reply(Answer answer, @Nullable ServerId sooner, Pace pace, boolean isOvertaken) {
  /** What this server's clients should make of its delays. */
  public enum Pace {
    NORMAL,

    /** It is saturated, but the others have no time for its work, so its clients should stay. */
    BUSY,

    /** It sheds its work, so its clients should use others. */
    SLOW
  }

  public Reply(Answer answer, @Nullable ServerId sooner, Pace pace) {
    this(answer, sooner, pace, false);
  }

  public Reply(Answer answer, @Nullable ServerId sooner) {
    this(answer, sooner, Pace.NORMAL);
  }
}
