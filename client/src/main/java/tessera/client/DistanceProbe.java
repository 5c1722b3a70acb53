package tessera.client;

/** Measures a {@link Distance} by the quickest of a few pings, on a connection of its own. */
final class DistanceProbe implements Environment.Listener {
  private static final int PINGS = 3;
  private static final long PATIENCE_MILLIS = 5_000;

  private final ServerHealth server;
  private final Environment environment;
  private final Environment.Connection connection;
  private long quickestNanos = Long.MAX_VALUE;
  private long sentNanos;
  private int pings;
  private boolean isOver;

  private DistanceProbe(ServerHealth server, Environment environment) {
    this.server = server;
    this.environment = environment;
    this.connection = environment.connect(server.url(), this);
  }

  static void startIfDue(ServerHealth server, Environment environment, long nowNanos) {
    if (!server.isSuspected(nowNanos) && server.distance().claimProbe(nowNanos)) {
      var probe = new DistanceProbe(server, environment);
      environment.schedule(PATIENCE_MILLIS, () -> probe.onClosed("it is silent"));
    }
  }

  @Override
  public void onMessage(ServerMessage message) {
    if (isOver) {
      return;
    }
    if (!message.status.equals("ok")) {
      onClosed("it takes no requests");
      return;
    }
    if (pings > 0) {
      quickestNanos = Math.min(quickestNanos, environment.nanos() - sentNanos);
    }
    if (pings++ < PINGS) {
      sentNanos = environment.nanos();
      connection.send(ServerLink.ping(ServerLink.HELLO_REF + pings));
    } else {
      end();
      server.distance().onMeasured(quickestNanos);
      server.onWorking(environment.nanos());
    }
  }

  @Override
  public void onPartialMessage() {}

  @Override
  public void onHttpAnswer(ServerMessage answer) {}

  @Override
  public void onHttpProgress(long ref) {}

  @Override
  public void onClosed(String why) {
    if (!isOver) {
      end();
      server.distance().onFailure();
    }
  }

  private void end() {
    isOver = true;
    connection.close();
  }
}
