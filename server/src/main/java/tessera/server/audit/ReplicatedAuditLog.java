package tessera.server.audit;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.GroupNode;
import tessera.link.Links;
import tessera.liveness.Liveness.Verdict;
import tessera.node.Node;
import tessera.runtime.Clock;

/**
 * Writes this server's journal ahead of the actions that it takes. An action starts when its entry
 * is synced on two servers, or on one if no other server answers, or else after a second: the
 * actions that repair full disks and lost majorities must not depend on this log. Its outcome is a
 * second entry with the same id, for which nothing waits.
 */
public final class ReplicatedAuditLog implements AuditLog {
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(1);

  /** With this much in memory that the disk has not taken, new actions are refused. */
  private static final int MAX_UNSYNCED_BYTES = 16 << 20;

  /** A client's retries of one request share an entry for this long, until one has an outcome. */
  private static final long RETRY_WINDOW_NANOS = MINUTES.toNanos(1);

  private static final int RETRY_AFTER_MILLIS = 1_000;

  /** An entry for a request. It ends at this offset in the journal. */
  private record Requested(String id, long endOffset, long atNanos) {}

  private record Waiter(long endOffset, long deadlineNanos, Runnable proceed) {}

  private final Member self;
  private final JournalStore store;
  private final Clock clock;
  private final LocalJournals journals;
  private final JournalReplicator replicator;
  private final Clock.Timer deadline;
  private final Clock.Timer copyTimer;
  private final Map<AdminAction, Requested> withoutOutcome = new LinkedHashMap<>();
  private final Queue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::endOffset));
  private long requests;
  private long durableOffset;

  ReplicatedAuditLog(
      Member self, JournalStore store, JournalReplicator.Fleet fleet, Links links, Clock clock) {
    this.self = self;
    this.store = store;
    this.clock = clock;
    this.deadline = clock.timer(this::startWaiters);
    // The timer lets the entries of one turn share a message.
    this.copyTimer = clock.timer(this::copyOwnJournal);
    this.journals = new LocalJournals(self.incarnation(), store, () -> copyTimer.setWithin(0));
    this.replicator = new JournalReplicator(journals, store, fleet, links, clock, this::onDurable);
  }

  /** Opens the audit log in a node's data folder. It must be called on the protocol thread. */
  public static AuditLog open(Node node, Path folder, Executor protocolThread) {
    GroupNode stack = node.stack();
    ServerId name = node.self().server();
    Executor fileThread =
        Executors.newSingleThreadExecutor(new DefaultThreadFactory("audit", true));
    var store =
        new JournalStore(new JournalFiles(folder), fileThread, protocolThread, stack.clock());
    var fleet =
        new JournalReplicator.Fleet(
            () -> CopyPlacement.among(node.directory().positions(), name),
            server -> isDown(stack.liveness().verdict(server)));
    return new ReplicatedAuditLog(node.self(), store, fleet, stack.links(), stack.clock());
  }

  private static boolean isDown(Verdict verdict) {
    return verdict == Verdict.SUSPECTED || verdict == Verdict.GONE;
  }

  @Override
  public void record(AdminAction action, Consumer<Reply> reply, Consumer<Consumer<Reply>> proceed) {
    if (journals.unsyncedBytes() >= MAX_UNSYNCED_BYTES) {
      String why = self.server() + " cannot write the action to its audit log; try another server";
      reply.accept(
          new Reply(
              new Answer.Refused(Answer.Refused.Reason.OVERLOADED, why, RETRY_AFTER_MILLIS), null));
      return;
    }
    Requested entry = entryFor(action);
    Consumer<Reply> recording =
        given -> {
          onAnswer(action, entry, given.answer());
          reply.accept(given);
        };
    long deadlineNanos = entry.atNanos() + MAX_WAIT_NANOS;
    waiters.add(new Waiter(entry.endOffset(), deadlineNanos, () -> proceed.accept(recording)));
    startWaiters();
  }

  @Override
  public void read(Cursor from, Consumer<Page> done) {
    store.page(from, done);
  }

  private Requested entryFor(AdminAction action) {
    var oldestFirst = withoutOutcome.values().iterator();
    while (oldestFirst.hasNext()
        && oldestFirst.next().atNanos() < clock.nanos() - RETRY_WINDOW_NANOS) {
      oldestFirst.remove();
    }
    return withoutOutcome.computeIfAbsent(
        action,
        unused -> {
          String id = HexFormat.of().toHexDigits(self.incarnation()) + "-" + ++requests;
          append(id, action, AuditEntry.REQUESTED);
          return new Requested(id, journals.lengthOf(journals.own()), clock.nanos());
        });
  }

  /**
   * A refusal or a timeout is no outcome: the client retries, and an earlier try may yet succeed.
   */
  private void onAnswer(AdminAction action, Requested entry, Answer answer) {
    if (answer instanceof Answer.Refused || answer instanceof Answer.Unknown) {
      return;
    }
    withoutOutcome.remove(action, entry);
    if (answer instanceof Answer.Invalid invalid) {
      append(entry.id(), action, invalid.reason().name().toLowerCase(Locale.ROOT));
    } else {
      append(entry.id(), action, answer.equals(new Answer.Created(false)) ? "exists" : "done");
    }
  }

  private void append(String id, AdminAction action, String status) {
    byte[] json =
        new AuditEntry(
                id,
                clock.wallMillis(),
                self.server().name(),
                action.subject(),
                action.action(),
                action.target(),
                action.details(),
                status)
            .toJson();
    journals.appendToOwn(JournalLines.lineOf(json));
  }

  private void copyOwnJournal() {
    replicator.onOwnJournalChanged();
  }

  private void onDurable(long offset) {
    durableOffset = Math.max(durableOffset, offset);
    startWaiters();
  }

  /** The order of the waiters' entries is also the order of their deadlines. */
  private void startWaiters() {
    while (!waiters.isEmpty()) {
      Waiter first = waiters.element();
      if (first.endOffset() > durableOffset && first.deadlineNanos() > clock.nanos()) {
        deadline.setWithin(first.deadlineNanos() - clock.nanos());
        return;
      }
      waiters.remove().proceed().run();
    }
  }
}
