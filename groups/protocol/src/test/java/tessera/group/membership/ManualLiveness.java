package tessera.group.membership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tessera.base.ServerId;
import tessera.liveness.Liveness;

/** A failure detector to which every server is alive and well until the test says otherwise. */
final class ManualLiveness implements Liveness {
  private final Map<ServerId, Verdict> verdicts = new HashMap<>();
  private final List<Consumer<ServerId>> listeners = new ArrayList<>();

  void judge(ServerId server, Verdict verdict) {
    verdicts.put(server, verdict);
    listeners.forEach(listener -> listener.accept(server));
  }

  @Override
  public Verdict verdict(ServerId server) {
    return verdicts.getOrDefault(server, Verdict.ALIVE);
  }

  @Override
  public void addListener(Consumer<ServerId> listener) {
    listeners.add(listener);
  }

  @Override
  public void monitor(ServerId server) {}

  @Override
  public void release(ServerId server) {}

  @Override
  public boolean isAlone() {
    return false;
  }

  @Override
  public boolean isSteady(ServerId server) {
    return true;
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
  public boolean isOverdue(ServerId server) {
    return false;
  }

  @Override
  public boolean isDistant(ServerId server) {
    return false;
  }

  @Override
  public void announceLoad(long load) {}

  @Override
  public void announceReturning(boolean isReturning) {}

  @Override
  public long load(ServerId server) {
    return 0;
  }

  @Override
  public boolean hasRoom(ServerId server) {
    return true;
  }

  @Override
  public OptionalLong wallMillis(ServerId server) {
    return OptionalLong.empty();
  }

  @Override
  public long latestStampNanos(ServerId server) {
    return 0;
  }

  @Override
  public OptionalLong nanos(ServerId server) {
    return OptionalLong.empty();
  }
}
