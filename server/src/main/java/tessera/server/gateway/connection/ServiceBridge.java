package tessera.server.gateway.connection;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.server.gateway.json.JsonWriter;
import tessera.server.gateway.json.RequestDeniedException;
import tessera.server.gateway.json.ResponseJson;
import tessera.server.runtime.ServiceThread;

/**
 * Where one event loop meets the service's thread. Calls go over one by one, through a bounded
 * queue. What comes back is gathered during a turn and crosses as one task, so the service's thread
 * wakes each loop at most once a turn, and never encodes JSON or writes to a client.
 */
public final class ServiceBridge {
  private static final Reply NO_OUTCOME =
      new Reply(
          new Answer.Unknown("this server is too far behind to tell the outcome: send it again"),
          null);

  private final ServiceThread thread;
  private final Executor loop;
  private final GatewayResources resources;
  private final EventLoopTimeouts timeouts;
  private final ConnectionMemoryBudget.Account inTransit;
  private final WriteFlusher flusher;

  /** Owned by the service's thread. */
  private List<Runnable> batch = new ArrayList<>();

  /**
   * Owned by the loop, for the length of a batch. An event's watchers are told one after another.
   */
  private @Nullable Encoded latest;

  private final JsonWriter writer = new JsonWriter();

  private record Encoded(Event event, byte[] json) {}

  /** Has the service call one of the two, now or later. */
  public interface Question<T> {
    void put(Service service, Consumer<T> found, Consumer<Answer> failed);
  }

  public ServiceBridge(
      ServiceThread thread, ScheduledExecutorService loop, GatewayResources resources) {
    this.thread = thread;
    this.loop = loop;
    this.resources = resources;
    this.timeouts = new EventLoopTimeouts(loop);
    this.inTransit = resources.unsent.newAccount();
    this.flusher = new WriteFlusher(loop);
  }

  public WriteFlusher flusher() {
    return flusher;
  }

  public ServiceThread thread() {
    return thread;
  }

  /** Runs {@code call} on the service's thread, or tells {@code refused} at once. */
  public void call(Consumer<Service> call, Consumer<Reply> refused) {
    if (!thread.hasStarted()) {
      refused.accept(
          refusal(Answer.Refused.Reason.CATCHING_UP, "this server is still reading its log"));
    } else if (!thread.offer(call)) {
      refused.accept(overloaded("this server has too many requests waiting; try another"));
    }
  }

  /** The same for the call that submits a request. Edits wait apart, and are the first to go. */
  public void call(Request request, Consumer<Service> call, Consumer<Reply> refused) {
    if (!(request instanceof Request.Edit edit) || !thread.hasStarted()) {
      call(call, refused);
    } else if (!thread.offer(edit, call)) {
      refused.accept(shed());
    }
  }

  /** To be asked first: under overload most edits end here, and should cost nothing more. */
  public boolean turnsAway(Request request) {
    return request instanceof Request.Edit edit && thread.admissionQueue().turnsAway(edit);
  }

  /** For a call that changes nothing, and so may be refused even while the service has it. */
  public PendingCall ticket(Consumer<Reply> expired) {
    return new PendingCall(
        timeouts, RequestValidator.USUAL_MILLIS, wasTaken -> expired.accept(behind()));
  }

  public PendingCall ticket(Request request, long timeoutMillis, Consumer<Reply> expired) {
    boolean onlyReads = onlyReads(request);
    return new PendingCall(
        timeouts,
        timeoutMillis,
        wasTaken -> expired.accept(wasTaken && !onlyReads ? NO_OUTCOME : behind()));
  }

  private static boolean onlyReads(Request request) {
    return request instanceof Request.Read
        || request instanceof Request.ReadCut
        || request instanceof Request.History
        || request instanceof Command.Status
        || request instanceof Command.ListBoards
        || request instanceof Command.Describe;
  }

  /** Tells {@code reply} exactly once, on the loop. For HTTP, which has one answer at a time. */
  public void submit(Request request, long timeoutMillis, Consumer<Reply> reply) {
    if (turnsAway(request)) {
      reply.accept(shed());
      return;
    }
    PendingCall ticket = ticket(request, timeoutMillis, reply);
    Consumer<Reply> once = unlessAnswered(ticket, reply);
    Consumer<Reply> answer = given -> postCharged(ifAffordable(given), once);
    call(request, service -> submitInTime(service, request, timeoutMillis, ticket, answer), once);
  }

  public static <T> Consumer<T> unlessAnswered(PendingCall ticket, Consumer<T> answer) {
    return given -> {
      if (ticket.redeem()) {
        answer.accept(given);
      }
    };
  }

  /** One turn may answer thousands of reads, so they count before the loop has seen any. */
  private void postCharged(Reply reply, Consumer<Reply> recipient) {
    long bytes = ResponseJson.bytes(reply.answer());
    inTransit.charge(bytes);
    post(
        () -> {
          recipient.accept(reply);
          inTransit.release(bytes);
        });
  }

  /** Only reads have large answers, and a read may be refused even after it was done. */
  private Reply ifAffordable(Reply reply) {
    return resources.unsent.hasRoomFor(ResponseJson.bytes(reply.answer()))
        ? reply
        : overloaded("this server holds too many large answers that clients have not read");
  }

  /** Asks the service's thread a question, and tells {@code answer} or {@code refused}. */
  public <T> void ask(Function<Service, T> question, Consumer<T> answer, Consumer<Reply> refused) {
    inquire((service, found, unused) -> found.accept(question.apply(service)), answer, refused);
  }

  /** As {@link #ask}, where the service may take its time. */
  public <T> void inquire(Question<T> question, Consumer<T> answer, Consumer<Reply> refused) {
    PendingCall ticket = ticket(refused);
    Consumer<Reply> failed = unlessAnswered(ticket, refused);
    call(
        service -> {
          if (ticket.take()) {
            question.put(
                service,
                value -> post(() -> unlessAnswered(ticket, answer).accept(value)),
                failure -> post(() -> failed.accept(new Reply(failure, null))));
          }
        },
        failed);
  }

  /** From the service's thread: runs {@code delivery} on the loop, in the order posted. */
  public void post(Runnable delivery) {
    if (batch.isEmpty()) {
      thread.afterTurn(this::handOver);
    }
    batch.add(delivery);
  }

  private void handOver() {
    List<Runnable> deliveries = batch;
    batch = new ArrayList<>();
    loop.execute(
        () -> {
          orCrash(() -> deliveries.forEach(Runnable::run));
          latest = null;
        });
  }

  /** Netty would log a bug and carry on, and clients would miss answers or see gaps. */
  static void orCrash(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      Thread self = Thread.currentThread();
      self.getUncaughtExceptionHandler().uncaughtException(self, e);
    }
  }

  /** On the loop. */
  public byte[] encode(Consumer<JsonWriter> fields) {
    return writer.object(fields);
  }

  /** On the loop. An event is encoded once for all of this loop's watchers. */
  @SuppressWarnings("ReferenceEquality")
  public byte[] encode(Event event) {
    if (latest == null || latest.event() != event) {
      latest = new Encoded(event, writer.object(json -> ResponseJson.event(json, event)));
    }
    return latest.json();
  }

  public Reply overloaded(String message) {
    resources.overloads.increment();
    return refusal(Answer.Refused.Reason.OVERLOADED, message);
  }

  /**
   * On the service's thread. Time in the queue is the client's too, and a request that has used up
   * half of it there is refused: the client can safely go elsewhere, and the queue drains.
   */
  public void submitInTime(
      Service service,
      Request request,
      long timeoutMillis,
      PendingCall ticket,
      Consumer<Reply> reply) {
    long waitedMillis = ticket.waitedMillis();
    if (waitedMillis > timeoutMillis / 2 || !ticket.take()) {
      reply.accept(behind());
    } else if (!(request instanceof Request.Edit edit)) {
      service.submit(request, timeoutMillis - waitedMillis, reply);
    } else if (thread.admissionQueue().isStale(waitedMillis)) {
      reply.accept(shed());
    } else {
      service.submit(
          edit, timeoutMillis - waitedMillis, thread.admissionQueue().admit(edit, reply));
    }
  }

  public Reply shed() {
    resources.overloads.increment();
    return new Reply(
        new Answer.Refused(
            Answer.Refused.Reason.OVERLOADED,
            "too many edits; send fewer",
            thread.admissionQueue().retryAfterMillis()),
        null);
  }

  private Reply behind() {
    return overloaded("this server is too far behind to answer in time; try another");
  }

  public static Reply refusal(Answer.Refused.Reason reason, String message) {
    return new Reply(
        new Answer.Refused(reason, message, RequestDeniedException.RETRY_AFTER_MILLIS), null);
  }
}
