package tessera.bench.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.bench.wire.JsonReader;

/** One connection of a {@link LeanPlanner}, with its requests and its watches. */
final class LeanLink extends LeanSocket {
  private static final long PING_REF = 0;
  private static final long HELLO_REF = 1;

  /** A request. Each time that it is submitted, it is either answered or lost. */
  abstract static class Call {
    private long ref;
    private @Nullable LeanLink link;

    abstract String toJson(long ref, long serverMillis);

    abstract void onAnswer(LeanLink link, LeanMessage answer);

    abstract void onLost();

    /** Gives up the attempt that is under way, whose answer is then ignored. */
    final void withdraw() {
      if (link != null) {
        link.calls.remove(this);
      }
    }
  }

  final int server;

  private final LeanClient client;
  private final ArrayDeque<Call> calls = new ArrayDeque<>(3);
  private final List<LeanWatch> watches = new ArrayList<>(4);
  private long lastRef = HELLO_REF;
  private long serverMinusLocalMillis;
  private boolean greeted;
  private boolean wasHeard;

  LeanLink(LeanClient client, int server) {
    super(client.buffers);
    this.client = client;
    this.server = server;
  }

  void submit(Call call) {
    call.ref = ++lastRef;
    call.link = this;
    calls.add(call);
    if (greeted) {
      transmit(call);
    }
  }

  private void transmit(Call call) {
    send(call.toJson(call.ref, System.currentTimeMillis() + serverMinusLocalMillis));
  }

  void attach(LeanWatch watch) {
    watches.add(watch);
  }

  /** Nothing waits for the answer. The servers just get the same pings as from the library. */
  void pingIfQuiet() {
    if (greeted && !wasHeard && !(calls.isEmpty() && watches.isEmpty())) {
      send("{\"type\":\"ping\",\"ref\":" + PING_REF + "}");
    }
    wasHeard = false;
  }

  @Override
  public void onOpen() {
    send("{\"type\":\"hello\",\"ref\":" + HELLO_REF + ",\"token\":\"" + client.token + "\"}");
  }

  @Override
  public void onText(byte[] bytes, int from, int to) {
    var in = new JsonReader(bytes, from, to);
    if (in.peek() == '[') {
      for (in.open('['); in.hasNext(']'); ) {
        onMessage(new LeanMessage(in));
      }
    } else {
      onMessage(new LeanMessage(in));
    }
    in.expectEnd();
  }

  private void onMessage(LeanMessage message) {
    if (!message.type.equals("answer")) {
      wasHeard = true;
      onEvent(message);
    } else if (message.ref == HELLO_REF) {
      onHello(message);
    } else if (message.ref != PING_REF) {
      wasHeard = true;
      onAnswer(message);
    }
  }

  private void onEvent(LeanMessage event) {
    for (int i = 0; i < watches.size(); i++) {
      if (watches.get(i).offer(event)) {
        return;
      }
    }
  }

  private void onHello(LeanMessage answer) {
    if (!answer.status.equals("ok")) {
      throw new IllegalStateException(answer.message);
    }
    greeted = true;
    client.maySendEarly = answer.follows;
    serverMinusLocalMillis = answer.timeMillis - System.currentTimeMillis();
    calls.forEach(this::transmit);
  }

  private void onAnswer(LeanMessage answer) {
    for (Iterator<Call> oldestFirst = calls.iterator(); oldestFirst.hasNext(); ) {
      Call call = oldestFirst.next();
      if (call.ref == answer.ref) {
        oldestFirst.remove();
        call.onAnswer(this, answer);
        return;
      }
    }
  }

  @Override
  void onLost() {
    while (!calls.isEmpty()) {
      calls.remove().onLost(); // It may withdraw others.
    }
    watches.forEach(Call::onLost);
  }
}
