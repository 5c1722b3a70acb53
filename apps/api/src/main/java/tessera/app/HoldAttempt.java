package tessera.app;

/** What came of {@link State#hold}. */
public sealed interface HoldAttempt permits Hold, Rejection {}
