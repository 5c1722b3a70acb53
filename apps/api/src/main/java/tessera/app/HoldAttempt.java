package tessera.app;

/** The result of {@link State#hold}: either a {@link Hold} or a {@link Rejection}. */
public sealed interface HoldAttempt permits Hold, Rejection {}
