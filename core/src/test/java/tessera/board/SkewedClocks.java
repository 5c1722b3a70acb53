package tessera.board;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tessera.base.ServerId;
import tessera.liveness.Liveness;
import tessera.runtime.Clock;

/**
 * Servers whose clocks differ from the local one by offsets that the test sets. Other servers
 * report no time.
 */
final class SkewedClocks implements Liveness {
  final Map<ServerId, Long> skewMillis = new HashMap<>();
  final Map<ServerId, Long> headrooms = new HashMap<>();
  long announcedHeadroom;
  private final Clock clock;

  SkewedClocks(Clock clock) {
    this.clock = clock;
  }

  @Override
  public OptionalLong wallMillis(ServerId server) {
    Long skew = skewMillis.get(server);
    return skew == null ? OptionalLong.empty() : OptionalLong.of(clock.wallMillis() + skew);
  }

  @Override
  public void monitor(ServerId server) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void release(ServerId server) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Verdict verdict(ServerId server) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isSteady(ServerId server) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isSlow(ServerId server) {
    return false;
  }

  @Override
  public boolean isStopping(ServerId server) {
    return false;
  }

  @Override
  public boolean isSwamped() {
    return false;
  }

  @Override
  public boolean isAlone() {
    return false;
  }

  @Override
  public boolean isDistant(ServerId server) {
    return false;
  }

  @Override
  public boolean isOverdue(ServerId server) {
    return false;
  }

  @Override
  public void announceHeadroom(long headroom) {
    announcedHeadroom = headroom;
  }

  @Override
  public long headroom(ServerId server) {
    return headrooms.getOrDefault(server, 0L);
  }

  @Override
  public void announceLoad(long load) {}

  @Override
  public long load(ServerId server) {
    return 0;
  }

  @Override
  public boolean hasRoom(ServerId server) {
    throw new UnsupportedOperationException();
  }

  @Override
  public OptionalLong nanos(ServerId server) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long latestStampNanos(ServerId server) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void addListener(Consumer<ServerId> listener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void announceReturning(boolean isReturning) {}
}
