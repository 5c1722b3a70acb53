package tessera.api;

import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;

/**
 * An answer with a routing hint.
 *
 * @param sooner a server that would have answered sooner, if one is known
 * @param isSlow whether this server sheds its work, so that its clients should use others
 * @param isOvertaken whether a change is confirmed, but a later one of the same thing stands
 */
public record Reply(Answer answer, @Nullable ServerId sooner, boolean isSlow, boolean isOvertaken) {
  public Reply(Answer answer, @Nullable ServerId sooner, boolean isSlow) {
    this(answer, sooner, isSlow, false);
  }

  public Reply(Answer answer, @Nullable ServerId sooner) {
    this(answer, sooner, false);
  }
}
