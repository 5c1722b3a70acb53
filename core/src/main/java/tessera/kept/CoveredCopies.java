package tessera.kept;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import tessera.group.api.SetAsideCopy;
import tessera.group.store.SetAsideCopies;
import tessera.runtime.Clock;

/**
 * Makes a redundant copy a kept one again if its board has another loss before the copy expires.
 * The board may then go on from a frozen replica that is behind the copy, or from none.
 *
 * <p>It polls, because a server that knows only its own boards is not told about that one.
 */
final class CoveredCopies {
  private static final long PAUSE_NANOS = SECONDS.toNanos(10);
  private static final int MAX_REVIEWS_AT_ONCE = 256;

  private final SetAsideCopies setAside;
  private final RedundancyCheck redundancy;
  private final Clock.Timer timer;
  private final ArrayDeque<SetAsideCopy> unreviewed = new ArrayDeque<>();

  CoveredCopies(SetAsideCopies setAside, RedundancyCheck redundancy, Clock clock) {
    this.setAside = setAside;
    this.redundancy = redundancy;
    this.timer = clock.timer(this::reviewSome);
    if (!setAside.covered().isEmpty()) {
      watch();
    }
  }

  /** Begins to poll, and goes on for as long as any copy is covered. */
  void watch() {
    timer.setWithin(PAUSE_NANOS);
  }

  private void reviewSome() {
    if (unreviewed.isEmpty()) {
      unreviewed.addAll(setAside.covered());
    }
    for (int i = 0; i < MAX_REVIEWS_AT_ONCE && !unreviewed.isEmpty(); i++) {
      SetAsideCopy copy = unreviewed.removeFirst();
      redundancy.review(copy, () -> setAside.keepAgain(copy));
      watch();
    }
  }
}
