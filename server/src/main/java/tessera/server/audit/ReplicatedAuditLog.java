package tessera.server.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static tessera.server.audit.AuditEntry.DONE;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.base.Member;
import tessera.control.survey.AuditCopies;
import tessera.link.Links;
import tessera.runtime.Clock;
import tessera.server.audit.AdminAction.Minimum;

/**
 * Writes this server's journal ahead of the actions that it takes. An action starts when its entry
 * is synced on two servers, or on one if the cluster has no other. Otherwise it is refused, except
 * that the actions which repair full disks and lost majorities make do with their {@link Minimum}
 * after a second. Its outcome is a second entry with the same id, for which nothing waits.
 */
public final class ReplicatedAuditLog implements AuditLog {
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(1);

  /** An action that has waited half of the usual timeout would not be submitted anyway. */
  private static final long REFUSE_AFTER_NANOS = MILLISECONDS.toNanos(2_300);

  /** With this much in memory that the disk has not taken, new actions are refused. */
  private static final int MAX_UNSYNCED_BYTES = 16 << 20;

  /** A client's retries of one request share an entry for this long, until one has an outcome. */
  private static final long RETRY_WINDOW_NANOS = MINUTES.toNanos(1);

  private static final int RETRY_AFTER_MILLIS = 1_000;

  /** An entry for a request, which several attempts may share. */
  private static final class Requested {
    final String id;
    final long endOffset;
    final long atNanos;

    /** What it and its outcome take of a ration. */
    final long bytes;

    int openAttempts;

    /** Whether an attempt has timed out, and so may take effect without anybody being told. */
    boolean mayHaveActed;

    @Nullable String outcome;

    Requested(String id, long endOffset, long atNanos, long bytes) {
      this.id = id;
      this.endOffset = endOffset;
      this.atNanos = atNanos;
      this.bytes = bytes;
    }
  }

  /** An attempt that waits for its entry to be synced. */
  private final class Waiter {
    final long number = ++attempts;
    final long refusalNanos = clock.nanos() + REFUSE_AFTER_NANOS;
    final Clock.Timer timer = clock.timer(this::onTimeout);
    final Requested entry;
    final Minimum minimum;
    final Consumer<Reply> reply;
    final Consumer<Consumer<Reply>> proceed;

    Waiter(
        Requested entry,
        Minimum minimum,
        Consumer<Reply> reply,
        Consumer<Consumer<Reply>> proceed) {
      this.entry = entry;
      this.minimum = minimum;
      this.reply = reply;
      this.proceed = proceed;
    }

    void start() {
      waiters.remove(this);
      timer.cancel();
      proceed.accept(reply);
    }

    void refuse() {
      waiters.remove(this);
      timer.cancel();
      reply.accept(cannotWrite());
    }

    boolean mayStartOnOneDisk() {
      return entry.endOffset <= oneDiskOffset && replicator.isOneDiskEnoughFor(minimum);
    }

    private void onTimeout() {
      if (mayStartOnOneDisk()) {
        start();
      } else if (clock.nanos() < refusalNanos) {
        timer.setAfter(refusalNanos - clock.nanos());
      } else {
        refuse();
      }
    }
  }

  private final Member self;
  private final JournalStore store;
  private final Clock clock;
  private final LocalJournals journals;
  private final JournalReplicator replicator;
  private final RecordRations rations;
  private final Clock.Timer copyTimer;
  private final Map<AdminAction, Requested> shared = new LinkedHashMap<>();
  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.<Waiter>comparingLong(it -> it.entry.endOffset)
              .thenComparingLong(it -> it.number));
  private long attempts;
  private long oneDiskOffset;
  private long requests;
  private long durableOffset;

  ReplicatedAuditLog(
      Member self, JournalStore store, JournalReplicator.Fleet fleet, Links links, Clock clock) {
    this.self = self;
    this.store = store;
    this.clock = clock;
    this.rations = new RecordRations(clock);
    // The timer lets the entries of one turn share a message.
    this.copyTimer = clock.timer(this::copyOwnJournal);
    this.journals =
        new LocalJournals(
            self.incarnation(), store, () -> copyTimer.setWithin(0), this::onNewJournal);
    this.replicator = new JournalReplicator(journals, store, fleet, links, clock, this::onCopied);
    new EarlierSpending(self, store, rations, clock).charge();
  }

  AuditCopies copies() {
    return replicator;
  }

  @Override
  public void record(AdminAction action, Consumer<Reply> reply, Consumer<Consumer<Reply>> proceed) {
    forgetOldEntries();
    Requested entry = shared.get(action);
    if (entry == null) {
      Reply refusal = refusalOf(action);
      if (refusal != null) {
        reply.accept(refusal);
        return;
      }
      entry = appendRequest(action);
      shared.put(action, entry);
    }
    await(action, entry, reply, proceed);
  }

  private @Nullable Reply refusalOf(AdminAction action) {
    // The rest of the reserve is for the actions that can end the shortage.
    if (journals.unsyncedBytes() >= MAX_UNSYNCED_BYTES
        || (store.isShortOfRoom() && action.minimum() == Minimum.TWO_SERVERS)) {
      return cannotWrite();
    } else if (replicator.isCutOff() && !replicator.isOneDiskEnoughFor(action.minimum())) {
      String why = self.server() + " reaches no other server that could record the action";
      return new Reply(
          new Answer.Refused(Answer.Refused.Reason.NO_MAJORITY, why, RETRY_AFTER_MILLIS), null);
    } else if (action.isRationed() && rations.isSpent(action.subject())) {
      return refusal(
          "too many of this subject's requests have changed nothing, or the same boards again; slow down");
    }
    return null;
  }

  private Reply cannotWrite() {
    return refusal(self.server() + " cannot write the action to its audit log; try another server");
  }

  private static Reply refusal(String why) {
    return new Reply(
        new Answer.Refused(Answer.Refused.Reason.OVERLOADED, why, RETRY_AFTER_MILLIS), null);
  }

  private void await(
      AdminAction action, Requested entry, Consumer<Reply> reply, Consumer<Consumer<Reply>> then) {
    entry.openAttempts++;
    Consumer<Reply> recording =
        given -> {
          onAnswer(action, entry, given);
          reply.accept(given);
        };
    if (entry.endOffset <= durableOffset) {
      then.accept(recording);
    } else {
      var waiter = new Waiter(entry, action.minimum(), recording, then);
      waiters.add(waiter);
      waiter.timer.setAfter(Math.max(0, entry.atNanos + MAX_WAIT_NANOS - clock.nanos()));
    }
  }

  @Override
  public void read(Cursor from, Consumer<Page> done) {
    store.page(from, done);
  }

  private void forgetOldEntries() {
    var oldestFirst = shared.values().iterator();
    while (oldestFirst.hasNext()
        && oldestFirst.next().atNanos < clock.nanos() - RETRY_WINDOW_NANOS) {
      oldestFirst.remove();
    }
  }

  private Requested appendRequest(AdminAction action) {
    String id = HexFormat.of().toHexDigits(self.incarnation()) + "-" + ++requests;
    long startOffset = journals.lengthOf(journals.own());
    append(id, action, AuditEntry.REQUESTED);
    long endOffset = journals.lengthOf(journals.own());
    var entry = new Requested(id, endOffset, clock.nanos(), 2 * (endOffset - startOffset));
    if (action.isRationed()) {
      rations.spend(action.subject(), entry.bytes);
    }
    return entry;
  }

  /**
   * A refusal or a timeout is no outcome: the client retries, and an earlier try may yet succeed.
   */
  private void onAnswer(AdminAction action, Requested entry, Reply reply) {
    Answer answer = reply.answer();
    entry.openAttempts--;
    entry.mayHaveActed |= answer instanceof Answer.Unknown;
    if (answer instanceof Answer.Refused || answer instanceof Answer.Unknown) {
      return;
    }
    if (!action.isSession()) {
      shared.remove(action, entry);
    }
    if (answer instanceof Answer.Invalid invalid) {
      onNoEffect(action, entry, invalid.reason().name().toLowerCase(Locale.ROOT));
    } else if (answer.equals(new Answer.Created(false))) {
      onNoEffect(action, entry, "exists");
    } else if (reply.isOvertaken()) {
      onNoEffect(action, entry, "overtaken");
    } else if (!DONE.equals(entry.outcome)) {
      entry.outcome = DONE;
      append(entry.id, action, DONE);
      if (action.isRationed()) {
        rations.spend(
            action.subject(), -rations.freePartOf(action.action(), action.target(), entry.bytes));
      }
    }
  }

  /**
   * An attempt without effect speaks for its entry only if no other may have had one. A deletion
   * that timed out is the very reason why its retry finds no board.
   */
  private void onNoEffect(AdminAction action, Requested entry, String status) {
    if (entry.openAttempts == 0 && entry.outcome == null) {
      entry.outcome = status;
      append(entry.mayHaveActed ? appendRequest(action).id : entry.id, action, status);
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
                status,
                action.command())
            .toJson();
    journals.appendToOwn(JournalLines.lineOf(json));
  }

  private void copyOwnJournal() {
    replicator.onOwnJournalChanged();
  }

  /** Forgets all offsets. An attempt that was waiting gets a new entry when it is repeated. */
  private void onNewJournal() {
    durableOffset = 0;
    oneDiskOffset = 0;
    shared.clear();
    List.copyOf(waiters).forEach(Waiter::refuse);
  }

  private void onCopied(long durableBytes, long bytesOnOneDisk) {
    durableOffset = Math.max(durableOffset, durableBytes);
    oneDiskOffset = Math.max(oneDiskOffset, bytesOnOneDisk);
    while (!waiters.isEmpty() && waiters.first().entry.endOffset <= durableOffset) {
      waiters.first().start();
    }
    if (replicator.isCutOff()) {
      List.copyOf(waiters).stream().filter(Waiter::mayStartOnOneDisk).forEach(Waiter::start);
    }
  }
}
