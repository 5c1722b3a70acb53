package tessera.api;

import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;

/**
 * An answer with a routing hint.
 *
 * @param sooner a server that would have answered sooner, if one is known
 */
public record Reply(Answer answer, @Nullable ServerId sooner) {}
