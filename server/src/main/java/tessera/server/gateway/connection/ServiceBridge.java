package tessera.server.gateway.connection;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.PastRequest;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Sending;
import tessera.api.Service;
import tessera.server.audit.AdminAction;
import tessera.server.gateway.json.JsonWriter;
import tessera.server.gateway.json.RequestDeniedException;
import tessera.server.gateway.json.ResponseJson;
import tessera.server.gateway.timing.EditStopwatch;
import tessera.server.gateway.timing.EditTimes;
import tessera.server.gateway.timing.TimeSummary;
import tessera.server.runtime.ServiceLane;
import tessera.server.runtime.ServiceThread;

/**
 * Passes work between one event loop and the service's threads, one for each lane. Calls cross one
 * at a time, through a bounded queue. Results are batched during a turn and cross back as one task,
 * so a lane wakes each loop at most once per turn, and never encodes JSON or writes to a client.
 */
public final class ServiceBridge {
  private static final Reply NO_OUTCOME =
      new Reply(
          new Answer.Unknown("this server is too far behind to tell the outcome: send it again"),
          null);

  /**
   * A state takes up to seven times its text while it is parsed, and may have a third of the heap.
   */
  private static final int HEAP_PER_COMPARED_BYTE = 20;

  private final ServiceThread thread;
  private final Executor loop;
  private final GatewayResources resources;
  private final EventLoopTimeouts timeouts;
  private final ArrivalClock arrivals;
  private final EditTimes editTimes;
  private final ConnectionMemoryBudget.Account inTransit;

  /** Each lane has its own. */
  @SuppressWarnings("ThreadLocalUsage") // A bridge lives as long as the lanes do.
  private final ThreadLocal<LaneOutbox> outbox;

  private Runnable afterBatch = () -> {};

  private final JsonWriter writer = new JsonWriter();

  /** A query to the service, which calls one of the two callbacks now or later. */
  public interface Question<T> {
    void put(Service service, Consumer<T> found, Consumer<Answer> failed);
  }

  public ServiceBridge(
      ServiceThread thread,
      ScheduledExecutorService loop,
      ArrivalClock arrivals,
      GatewayResources resources) {
    this.thread = thread;
    this.loop = loop;
    this.resources = resources;
    this.timeouts = new EventLoopTimeouts(loop);
    this.arrivals = arrivals;
    this.editTimes = resources.editTimes.newLoop();
    this.inTransit = resources.unsent.newAccount();
    this.outbox =
        ThreadLocal.withInitial(() -> new LaneOutbox(thread, loop, () -> afterBatch.run()));
  }

  /** Sets what the loop does after it has run all that one turn of a lane has posted. */
  public void afterEachBatch(Runnable task) {
    afterBatch = task;
  }

  public ServiceThread thread() {
    return thread;
  }

  /** Runs {@code call} on a lane, or tells {@code refused} at once. */
  public void call(ServiceLane lane, Consumer<Service> call, Consumer<Reply> refused) {
    Reply refusal = offer(lane, call);
    if (refusal != null) {
      refused.accept(refusal);
    }
  }

  /** Runs {@code call} on a lane and returns null, or else returns a refusal. */
  public @Nullable Reply offer(ServiceLane lane, Consumer<Service> call) {
    if (!thread.hasStarted()) {
      return refusal(Answer.Refused.Reason.CATCHING_UP, "this server is still reading its log");
    }
    return lane.offer(call)
        ? null
        : overloaded("this server has too many requests waiting; try another");
  }

  /**
   * Starts the deadline of a read-only call, which may be refused even while the service is working
   * on it.
   */
  public PendingCall pendingCall(Consumer<Reply> expired) {
    return pendingCall(RequestValidator.USUAL_MILLIS, wasTaken -> expired.accept(behind()));
  }

  /** Starts a deadline, from which the time that the request spent in its socket is taken off. */
  public PendingCall pendingCall(long timeoutMillis, PendingCall.Expiry expiry) {
    return new PendingCall(timeouts, Math.max(0, timeoutMillis - arrivals.waitedMillis()), expiry);
  }

  /** See {@link ArrivalClock#newAgeMeter}. */
  public LongSupplier newAgeMeter() {
    return arrivals.newAgeMeter();
  }

  /** Also measures where the time goes, if the request is an edit. */
  public PendingCall timedCall(Request request, long timeoutMillis, PendingCall.Expiry expiry) {
    PendingCall call = pendingCall(timeoutMillis, expiry);
    if (request instanceof Request.Edit edit) {
      call.time(edit, editTimes, timeoutMillis - call.timeoutMillis());
    }
    return call;
  }

  public TimeSummary editTimesOfLast(long minutes) {
    return resources.editTimes.ofLast(minutes);
  }

  private PendingCall pendingCall(Request request, long timeoutMillis, Consumer<Reply> expired) {
    return timedCall(
        request, timeoutMillis, wasTaken -> expired.accept(replyAtDeadline(request, wasTaken)));
  }

  /** Returns what a client is told of a request that the service has not answered in time. */
  public Reply replyAtDeadline(Request request, boolean wasTaken) {
    return wasTaken && !onlyReads(request) ? NO_OUTCOME : behind();
  }

  private static boolean onlyReads(Request request) {
    return request instanceof Request.Read
        || request instanceof Request.ReadCut
        || request instanceof Request.History
        || request instanceof PastRequest
        || (request instanceof Request.Retention retention && !retention.isChange())
        || request instanceof Command.Status
        || request instanceof Command.FindRevision
        || (request instanceof CatalogRequest catalog && catalog.onlyReads())
        || request instanceof Command.ListBoards
        || request instanceof Command.Describe;
  }

  /** Runs a call that has no answer on the service's thread, or drops it if there is no room. */
  public void tell(Consumer<Service> call, RequestCharge charge) {
    callCharged(
        thread,
        service -> {
          call.accept(service);
          post(charge::release);
        },
        charge,
        refusal -> {});
  }

  /** Like {@link #call}. Unless it is refused, the call must release the charge on the loop. */
  private void callCharged(
      ServiceLane lane, Consumer<Service> call, RequestCharge charge, Consumer<Reply> refused) {
    if (!charge.tryHold()) {
      refused.accept(tooManyInFlight());
      return;
    }
    call(lane, call, releasing(charge, refused));
  }

  private static <T> Consumer<T> releasing(RequestCharge charge, Consumer<T> then) {
    return value -> {
      then.accept(value);
      charge.release();
    };
  }

  /**
   * Submits a request, and calls {@code reply} exactly once on the loop. The caller must check that
   * its connection has room for the answer.
   */
  public void submit(
      Request request, long timeoutMillis, RequestCharge charge, Consumer<Reply> reply) {
    submit(request, Sending.NOW, timeoutMillis, charge, reply);
  }

  /** Does the same for a request that may change something. */
  public void submit(
      Request request,
      Sending sending,
      long timeoutMillis,
      RequestCharge charge,
      Consumer<Reply> reply) {
    ServiceLane lane = thread.laneFor(request);
    Reply early = lane.earlyRefusal(request);
    if (early != null) {
      reply.accept(early);
      return;
    }
    PendingCall pendingCall = pendingCall(request, timeoutMillis, reply);
    Consumer<Reply> once = unlessAnswered(pendingCall, reply);
    Consumer<Reply> answer = given -> postReply(given, releasing(charge, once));
    callCharged(
        lane,
        service -> submitInTime(service, request, sending, pendingCall, answer),
        charge,
        once);
  }

  /**
   * Returns a recipient for a read that is about to be submitted. It adds the SHA-256 of each state
   * to the reply, and calls {@code then} on the loop within the read's timeout.
   */
  public Consumer<Reply> addingSha256(long timeoutMillis, Consumer<Reply> then) {
    long startNanos = System.nanoTime();
    return reply -> {
      long bytes = ResponseJson.bytes(reply.answer());
      Supplier<Reply> digested =
          () -> new Reply(StateWorker.withSha256(reply.answer()), reply.sooner());
      long leftMillis = timeoutMillis - NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      workOn(resources.digester, bytes, leftMillis, digested, then, then);
    };
  }

  /**
   * Compares or converts states of so many bytes, and tells one of the callbacks on the loop.
   *
   * @param work may throw a {@link RequestDeniedException}
   */
  public <T> void compute(
      long bytes, long timeoutMillis, Supplier<T> work, Consumer<T> done, Consumer<Reply> failed) {
    Supplier<Runnable> caught =
        () -> {
          try {
            T result = work.get();
            return () -> done.accept(result);
          } catch (RequestDeniedException denial) {
            return () -> failed.accept(new Reply(denial.answer(), null));
          }
        };
    if (bytes > GatewayResources.HEAP_BYTES / HEAP_PER_COMPARED_BYTE) {
      failed.accept(overloaded("this server's heap is too small to work on such large states"));
    } else {
      workOn(resources.differ, bytes, timeoutMillis, caught, Runnable::run, failed);
    }
  }

  /**
   * Encodes a page of so many bytes, and calls {@code done} on the loop. If the worker is behind,
   * the loop does it, since a refusal would waste the reads that have filled the page.
   */
  public <T> void encodePage(long bytes, Supplier<T> work, Consumer<T> done) {
    if (bytes <= StateWorker.SMALL_BYTES
        || !resources.pager.offer(bytes, () -> onLoop(done).accept(work.get()))) {
      done.accept(work.get());
    }
  }

  private <T> void workOn(
      StateWorker worker,
      long bytes,
      long timeoutMillis,
      Supplier<T> work,
      Consumer<T> done,
      Consumer<Reply> refused) {
    if (bytes <= StateWorker.SMALL_BYTES) {
      done.accept(work.get());
      return;
    }
    var call =
        new PendingCall(timeouts, Math.max(0, timeoutMillis), late -> refused.accept(behind()));
    Runnable task =
        () -> {
          if (call.take()) {
            onLoop(unlessAnswered(call, done)).accept(work.get());
          }
        };
    if (!worker.offer(bytes, task)) {
      unlessAnswered(call, refused)
          .accept(overloaded("this server is asked to work on too many large states"));
    }
  }

  /** Like {@link #submit}, but the request is first recorded in the audit log. */
  public void submitRecorded(
      AdminAction action,
      Request request,
      Sending sending,
      long timeoutMillis,
      RequestCharge charge,
      Consumer<Reply> reply) {
    PendingCall pendingCall = pendingCall(request, timeoutMillis, reply);
    Consumer<Reply> once = unlessAnswered(pendingCall, reply);
    Consumer<Reply> answer = given -> postReply(given, releasing(charge, once));
    callCharged(
        thread,
        service ->
            thread
                .auditLog()
                .record(
                    action,
                    answer,
                    recording -> submitInTime(service, request, sending, pendingCall, recording)),
        charge,
        once);
  }

  public static <T> Consumer<T> unlessAnswered(PendingCall pendingCall, Consumer<T> answer) {
    return given -> {
      if (pendingCall.claimAnswer()) {
        answer.accept(given);
      }
    };
  }

  /**
   * Only a read may be refused after it was done. The other answers are small, and the charge for
   * their request covers them.
   */
  private void postReply(Reply reply, Consumer<Reply> recipient) {
    long bytes = ResponseJson.bytes(reply.answer());
    if (bytes <= ResponseJson.ENVELOPE_BYTES) {
      post(() -> recipient.accept(reply));
    } else {
      postIfAffordable(bytes, () -> recipient.accept(reply), recipient);
    }
  }

  /**
   * Charges an answer's memory before posting it, since one turn may answer thousands of reads
   * before the loop sees any. If there is no memory for it, it posts a refusal instead.
   */
  private void postIfAffordable(long bytes, Runnable delivery, Consumer<Reply> refused) {
    if (resources.unsent.hasRoomFor(bytes)) {
      inTransit.charge(bytes);
      post(
          () -> {
            inTransit.release(bytes);
            delivery.run();
          });
    } else {
      post(() -> refused.accept(tooMuchUnread()));
    }
  }

  /** Asks the service's thread a question with a small answer, and tells one of the callbacks. */
  public <T> void ask(
      Function<Service, T> question,
      RequestCharge charge,
      Consumer<T> answer,
      Consumer<Reply> refused) {
    inquire(
        (service, found, unused) -> found.accept(question.apply(service)),
        unused -> 0,
        charge,
        answer,
        refused);
  }

  /** Like {@link #ask}, but the service may answer later, and the answer may be large. */
  public <T> void inquire(
      Question<T> question,
      ToLongFunction<T> bytesOf,
      RequestCharge charge,
      Consumer<T> answer,
      Consumer<Reply> refused) {
    PendingCall pendingCall = pendingCall(refused);
    Consumer<T> found = releasing(charge, unlessAnswered(pendingCall, answer));
    Consumer<Reply> failed = releasing(charge, unlessAnswered(pendingCall, refused));
    callCharged(
        thread,
        service -> {
          if (pendingCall.take()) {
            question.put(
                service,
                value ->
                    postIfAffordable(bytesOf.applyAsLong(value), () -> found.accept(value), failed),
                failure -> post(() -> failed.accept(new Reply(failure, null))));
          } else {
            post(charge::release);
          }
        },
        charge,
        unlessAnswered(pendingCall, refused));
  }

  /** Returns a callback that any thread may call, and that runs {@code then} on the loop. */
  public <T> Consumer<T> onLoop(Consumer<T> then) {
    return value -> loop.execute(() -> orCrash(() -> then.accept(value)));
  }

  /** From any lane: runs {@code delivery} on the loop, in the order in which that lane posts. */
  public void post(Runnable delivery) {
    outbox.get().add(delivery);
  }

  /** Returns the outbox of the lane that calls this. */
  public LaneOutbox outbox() {
    return outbox.get();
  }

  /**
   * Runs a task, and crashes the server if it throws. Netty would log the bug and continue, and
   * clients would miss answers or see gaps.
   */
  static void orCrash(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      Thread self = Thread.currentThread();
      self.getUncaughtExceptionHandler().uncaughtException(self, e);
    }
  }

  /** Returns the loop's writer, which only the loop may use. */
  public JsonWriter writer() {
    return writer;
  }

  public Reply tooManyInFlight() {
    return overloaded("too many requests are in flight; wait for answers");
  }

  public Reply tooMuchUnread() {
    return overloaded("this server holds too many large answers that clients have not read");
  }

  public Reply overloaded(String message) {
    resources.overloads.increment();
    return refusal(Answer.Refused.Reason.OVERLOADED, message);
  }

  /**
   * Submits a request, on the service's thread. Time in the queue counts against the client's
   * timeout, and a request that has spent half of it there is refused: the client can safely retry
   * elsewhere, and the queue drains.
   */
  public void submitInTime(
      Service service, Request request, PendingCall pendingCall, Consumer<Reply> reply) {
    submitInTime(service, request, Sending.NOW, pendingCall, reply);
  }

  private void submitInTime(
      Service service,
      Request request,
      Sending sending,
      PendingCall pendingCall,
      Consumer<Reply> reply) {
    long timeoutMillis = pendingCall.timeoutMillis();
    long waitedMillis = pendingCall.waitedMillis();
    EditStopwatch stopwatch = pendingCall.stopwatch();
    Consumer<Reply> timed = stopwatch == null ? reply : stopwatch.onTaken(service.waits(), reply);
    if (timeoutMillis == 0 || waitedMillis > timeoutMillis / 2 || !pendingCall.take()) {
      timed.accept(behind());
    } else {
      service.submit(request, sending, timeoutMillis - waitedMillis, timed);
    }
  }

  public Reply behind() {
    return overloaded("this server is too far behind to answer in time; try another");
  }

  public static Reply refusal(Answer.Refused.Reason reason, String message) {
    return new Reply(
        new Answer.Refused(reason, message, RequestDeniedException.RETRY_AFTER_MILLIS), null);
  }
}
