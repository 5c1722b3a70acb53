package tessera.board.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Answer.Lacking.Why;
import tessera.api.EraId;
import tessera.api.Event;
import tessera.api.HistoryGaps;
import tessera.api.HistoryItem;
import tessera.app.StateHash;
import tessera.archive.ArchiveStream;
import tessera.archive.Entry;
import tessera.archive.EntryPage;
import tessera.archive.Ranges;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.board.history.HistoryPage.Outcome;
import tessera.board.machine.BoardContent;
import tessera.board.machine.EditPart;
import tessera.board.machine.SeqJumps;
import tessera.group.api.Group;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.migration.HistoryImport;
import tessera.migration.LoggedHistory;
import tessera.migration.LoggedHistory.OpenBatch;
import tessera.migration.OldSnapshots;

/**
 * The history of one replica's applied edits, which is a stream in the node's archive. An edit's
 * place in it is its {@linkplain SeqJumps#ordinalOf ordinal}.
 *
 * <p>Only the edits up to the last checkpoint are trusted, because a peer has confirmed that
 * checkpoint's hash. A replica that had diverged may have recorded wrong hashes since. So a restart
 * records the later edits again as it replays them, and a replica that takes a peer's snapshot
 * copies them from its peers, together with those that it has skipped. It keeps its own meanwhile,
 * in case no peer has them.
 */
public final class EditHistory {
  /** Is missing from when a peer's snapshot is logged until it is known where that ends. */
  static final long OPEN_END = Long.MAX_VALUE;

  private final Group group;
  private final HistoryStore store;
  private final BoardCounters counters;
  private final ArchiveStream.Owner owner;
  private final ArchiveStream stream;
  private final FormerHistories former;
  private @Nullable HistoryImport upgrade;

  // This is replicated state.
  private final SeqJumps jumps = new SeqJumps();

  private long origin = Origin.NONE;
  private BaseSchedule schedule = new BaseSchedule();

  /** Whether a base was prepared for the edit that is being applied. */
  private boolean isBasePrepared;

  private long lastInSnapshot;
  private long lastTrusted;

  /** Whether the history is that of an earlier replica, and this one has no state yet. */
  private boolean isInherited;

  /** What that replica had trusted. */
  private long lastInherited;

  private boolean isInDoubt;

  /** Beyond this ordinal, what the replica has recorded itself may well be wrong. */
  private long lastUnrefuted = Long.MAX_VALUE;

  public EditHistory(
      Group group, HistoryStore store, BoardCounters counters, ArchiveStream.Owner owner) {
    this.group = group;
    this.store = store;
    this.counters = counters;
    this.owner = owner;
    Ledger ledger = store.log().ledger(Log.Namespace.HISTORY, group.id().number());
    ParkedHistory parked = store.parked().take(group.id());
    this.stream =
        parked != null ? parked.stream : store.archive().open(ledger, KeptHistory.NO_OWNER);
    store.claim(group.id().number());
    this.former = parked != null ? parked.former : store.formerOf(group.id().number());
    this.isInherited = ParkedHistory.isInherited(stream);
    this.lastInherited = isInherited ? ParkedHistory.lastTrustedIn(stream) : 0;
    if (isInherited && parked == null) {
      ParkedHistory.recover(stream, former, false); // The server has restarted since it took it.
    }
    stream.setOwner(owner);
    if (store.claim(LoggedHistory.copiesLedgerOf(group)) || ledger.lastIndex() > 0) {
      beginImport();
    }
  }

  private HistoryImport beginImport() {
    if (upgrade == null) {
      var source = new LoggedHistory(group, store.log());
      upgrade = new HistoryImport(source, stream, store.archive(), store.log());
      store.schedule(upgrade, this::onImported);
    }
    return upgrade;
  }

  private void onImported() {
    upgrade = null;
    owner.onMissingChanged();
  }

  /** Reads the objects that {@link #onApplied} needs. */
  public long prefetch() {
    return stream.lineage() + jumps.lastEnd() + schedule.lastMillis();
  }

  public SeqJumps jumps() {
    return jumps;
  }

  /** Returns whether an earlier release has recorded this edit, so that a replay need not. */
  public boolean isBeingImported(long seq) {
    return upgrade != null && upgrade.covers(jumps.ordinalOf(seq));
  }

  /** Is told of each edit that may change the content, while the former state can still be kept. */
  public void beforeEdit(BoardContent content) {
    long digest = content.knownDigest();
    isBasePrepared = content.keepsPast() && schedule.isDue(digest, content.editMillis());
    if (isBasePrepared) {
      store.baseMaker().prepare(content, schedule.lastMillis(), !schedule.isNeeded(digest));
    }
  }

  public void onApplied(BoardContent content, StateHash hash, long view, EditPart part) {
    BaseMaker.Made base = isBasePrepared ? store.baseMaker().take(content) : null;
    isBasePrepared = false;
    if (base != null) {
      schedule.onBase(content, base.stateBytes());
    }
    if (content.keepsPast()) {
      origin = origin != Origin.NONE ? origin : Origin.of(content, part);
      schedule.onApplied(content, jumps.ordinalOf(content.seq()), part.opsJson().length);
    }
    append(
        content.seq(), content.editMillis(), hash, view, part, base == null ? null : base.bytes());
  }

  private void append(
      long seq, long millis, StateHash hash, long view, EditPart part, byte @Nullable [] base) {
    endInheritance();
    if (!isBeingImported(seq)) {
      stream.append(
          jumps.ordinalOf(seq),
          millis,
          base == null
              ? ArchivedEdit.write(hash, view, part, store.scratch())
              : ArchivedEdit.write(hash, view, part, base));
    }
  }

  /** Adds the next item of a backup's history. The edits that it passes over are missing. */
  public void addRestored(HistoryItem item, int format) {
    long held = stream.last();
    long reached = jumps.ordinalOf(item.after());
    if (held == 0) {
      stream.raiseFloor(reached);
    }
    if (reached > held) {
      stream.want(Ranges.of(held, reached));
      stream.endAt(reached);
    }
    if (item instanceof HistoryItem.Applied applied) {
      Event.Edit edit = applied.edit();
      append(
          edit.seq(),
          edit.timeMillis(),
          edit.hash(),
          edit.storedView(),
          ArchivedEdit.partOf(edit),
          format >= Formats.BASES ? applied.base() : null);
    }
  }

  /**
   * Is called before a loss may give ordinals to other edits. See {@link FormerHistories#spare}.
   */
  public void beforeLoss() {
    if (store.log().hasImages()
        && store.log().format() >= Formats.SPARED_HISTORIES
        && !stream.isBlank()
        && upgrade == null
        && !former.isAnySpared()
        && stream.protect()) {
      former.spare(stream, Math.min(stream.last(), lastUnrefuted));
    }
  }

  /** Returns whether the edit after this ordinal is missing, and can be taken from this disk. */
  public boolean hasSparedAfter(long ordinal) {
    return ordinal < lastUnrefuted && former.hasSpared(ordinal + 1);
  }

  /**
   * Returns whether a peer may be told of a lack that a read has met. The edit may have arrived
   * during the read, or a survey may have yet to show how much else is missing.
   */
  public boolean isSureToLackAfter(long ordinal) {
    return !stream.held().contains(ordinal + 1) && !hasSparedAfter(ordinal);
  }

  /** Notes that the edits which a restore has uploaded may have bases. */
  public void onRestoredWhole() {
    schedule.onRestoredWhole();
  }

  /** Begins the history after the {@code seq} to which the board was restored or has jumped. */
  public void startAt(long seq) {
    stream.raiseFloor(jumps.ordinalOf(seq));
  }

  /** Writes the history's part of a snapshot at this {@code seq}, which may become a checkpoint. */
  public void write(Encoder out, long seq, int format) {
    lastInSnapshot = jumps.ordinalOf(seq);
    stream.protect();
    jumps.write(out);
    schedule.write(out, format);
    if (format >= Formats.BORROWED_HISTORY) {
      out.fixed64(origin);
    }
  }

  /** Returns whether a checkpoint may pass the edits so far. See {@link ArchiveStream#protect}. */
  public boolean protect() {
    return stream.protect();
  }

  /** Returns how much {@link #write} would log. */
  public long unprotectedBytes() {
    return stream.unprotectedBytes();
  }

  /** Any snapshot since the one that was logged was for a peer, and so was confirmed too. */
  public void onCheckpointLogged() {
    lastTrusted = lastInSnapshot;
  }

  /** Returns whether the log of an earlier release still has edits that the archive lacks. */
  public boolean isImporting() {
    return upgrade != null;
  }

  /** Records, before a peer's snapshot is logged, that the edits in it are to be copied. */
  public void onMessagesSkipped() {
    if (group.status() == Group.Status.DIVERGED) {
      lastUnrefuted = Math.min(lastUnrefuted, lastTrusted);
    }
    if (group.logEra() < group.roster().era()) {
      beforeLoss();
    }
    distrustLatest();
  }

  private void distrustLatest() {
    stream.protect();
    // A stream that has outlived its log knows better than the replica whose edits it has.
    stream.setLineage(lastTrusted == 0 ? Math.max(stream.lineage(), lineage()) : lineage());
    stream.want(Ranges.of(isInherited ? lastInherited : lastTrusted, OPEN_END));
  }

  /** Reads the history's part of a snapshot. The result must then be told the snapshot's seq. */
  public LongConsumer restore(Decoder in, long format) {
    OpenBatch old = read(in, format, jumps);
    schedule = BaseSchedule.read(in, format);
    origin = readOrigin(in, format);
    return seq -> onRestored(seq, old);
  }

  private void onRestored(long seq, @Nullable OpenBatch old) {
    long ordinal = jumps.ordinalOf(seq);
    boolean mayHaveMissedLoss = stream.mayLackChanges() && stream.lineage() < lineage();
    if (mayHaveMissedLoss
        || (stream.missing().contains(OPEN_END) && stream.lineage() != lineage())) {
      // After a loss, the same ordinals may be those of other edits, from that loss's jump on.
      long common =
          jumps
              .ordinalOfNextGap(stream.lineage())
              .orElse(Math.min(lastTrusted, jumps.nextGapFrom(0)));
      if (common == 0) {
        erase();
      } else {
        lastUnrefuted = Math.min(lastUnrefuted, common);
        stream.want(Ranges.of(common, OPEN_END));
      }
    } else if (old != null && stream.isBlank() && ordinal > 0) {
      beginImport().source().addOpenBatch(old);
    }
    if (upgrade != null) {
      upgrade.onRestored(ordinal);
    }
    if (stream.isBlank()) {
      stream.want(Ranges.of(0, upgrade == null ? ordinal : upgrade.source().lastWanted()));
    }
    stream.endAt(ordinal);
    lastInSnapshot = ordinal;
    lastTrusted = ordinal;
    endInheritance();
  }

  private void endInheritance() {
    if (isInherited) {
      isInherited = false;
      stream.setNote(new byte[0]);
    }
  }

  /** Passes over what {@link #write} wrote. It fills in the jumps, and returns the origin. */
  public static long skip(Decoder in, long format, SeqJumps jumps) {
    read(in, format, jumps);
    BaseSchedule.read(in, format);
    return readOrigin(in, format);
  }

  private static long readOrigin(Decoder in, long format) {
    return format >= Formats.BORROWED_HISTORY ? in.fixed64() : Origin.NONE;
  }

  /** See {@link Origin}. */
  public long origin() {
    return origin;
  }

  private static @Nullable OpenBatch read(Decoder in, long format, SeqJumps jumps) {
    OpenBatch old = OldSnapshots.openBatch(in, format);
    jumps.restore(in, format);
    OldSnapshots.skipView(in, format);
    return old;
  }

  /** Returns a number that every accepted loss changes. */
  long lineage() {
    return jumps.skippedUpTo(Long.MAX_VALUE);
  }

  /** Returns the history of this replica, which is frozen. */
  public KeptHistory asKept() {
    return new KeptHistory(stream, former.frozenAt(group.logEra(), lastUnrefuted), false);
  }

  /**
   * The former histories go along, since they may have edits that had yet to be copied. A history
   * that is older than the replica stays to be parked, since the copy has no state to read it by.
   */
  void handOverTo(ArchiveStream heir, FormerHistories ofHeir) {
    if (isInherited || group.hasOnlyViews()) {
      return;
    }
    cancelImport();
    ofHeir.takeOver(former, group.logEra(), lastUnrefuted);
    heir.takeOver(stream);
  }

  private void cancelImport() {
    if (upgrade != null) {
      upgrade.cancel();
      upgrade = null;
    }
  }

  public void onStatusChanged() {
    isInDoubt = group.status() == Group.Status.DIVERGED;
  }

  /**
   * Ends the replica's use of the history, and parks it unless the group has ended here.
   *
   * @param era that of the replica's state, or null if it has none
   */
  public void close(@Nullable EraId era) {
    if (stream.isBlank()
        || upgrade != null
        || !store.mayPark()
        || !store.parked().mayPark(group.id())) {
      erase();
      return;
    }
    lastUnrefuted = isInDoubt ? Math.min(lastUnrefuted, lastTrusted) : lastUnrefuted;
    var spared = new FormerHistories(store, group.id().number());
    spared.takeOver(former, group.logEra(), lastUnrefuted);
    if (!isInherited) {
      stream.setNote(labelIn(era).toBytes());
    }
    store.parked().add(group.id(), new ParkedHistory(stream, spared, true));
    distrustLatest();
  }

  private ParkedHistory.Label labelIn(@Nullable EraId era) {
    if (era == null) {
      return ParkedHistory.Label.unknown(stream);
    }
    // A replica that has restarted may have recorded more than it has delivered again. After a
    // loss, such entries may be other edits than the board's.
    Ranges unconfirmed =
        lineage() == 0
            ? stream.unconfirmed().plus(Ranges.of(stream.last(), OPEN_END))
            : Ranges.NONE;
    Ranges held = stream.heldOrUnfound().within(Ranges.of(0, isInDoubt ? lastTrusted : OPEN_END));
    return new ParkedHistory.Label(
        origin, era, held.plus(unconfirmed.within(Ranges.of(0, lastUnrefuted))));
  }

  public void erase() {
    cancelImport();
    isInherited = false;
    lastTrusted = 0;
    former.release();
    stream.erase();
  }

  /** Returns the {@code seq} of the oldest edit that is kept, or of the next edit if none is. */
  public long oldestSeq() {
    return jumps.seqOf(stream.first());
  }

  /** Tells a peer how far the lack reaches that a read after this {@code seq} has met. */
  public Answer.Lacking lackAfter(long seq) {
    long after = jumps.ordinalOf(seq);
    long ordinal = after + 1;
    if (ordinal <= stream.expiredThrough()) {
      return new Answer.Lacking(stream.expiredThrough(), Why.EXPIRED);
    }
    long last = alikeThrough(after, stream.lackingThrough(ordinal));
    if (stream.isGone(ordinal) && !cut().contains(ordinal)) {
      return new Answer.Lacking(last, Why.GONE);
    }
    boolean mayHave =
        salvageable().contains(ordinal) && store.log().format() >= Formats.WHOLE_HISTORIES;
    return new Answer.Lacking(last, mayHave ? Why.UNCONFIRMED : Why.MISSING);
  }

  /** Shortens a stretch of lacking edits to those that lack for the same reason as its first. */
  public long alikeThrough(long after, long last) {
    return Stream.of(cut(), salvageable())
        .flatMap(it -> it.ranges().stream())
        .flatMap(range -> Stream.of(range.after(), range.last()))
        .filter(bound -> bound > after)
        .reduce(last, Math::min);
  }

  /** Returns the missing edits that {@link #salvage} may find, and has not looked for in vain. */
  private Ranges salvageable() {
    return stream
        .unconfirmed()
        .plus(former.usableIn(group.roster().era()).within(stream.wanted()))
        .within(Ranges.of(0, lastUnrefuted))
        .minus(lost());
  }

  /** Tells a client how far the gap reaches that follows this {@code seq}, up to an ordinal. */
  public Answer gapAfter(long seq, long lastOrdinal) {
    long after = jumps.skipGapsAfter(seq);
    long before = jumps.ordinalOf(after);
    long last = Math.min(stream.lackingThrough(before + 1), lastOrdinal);
    boolean isLost = !lost().plus(cut()).within(Ranges.of(before, last)).isEmpty();
    return HistoryGaps.ofBoard(seq + 1, jumps.seqOf(last), oldestSeq(), isLost);
  }

  /** Frees what could only have supplied missing edits. */
  public void onNothingMissing() {
    if (!stream.isChecked() || stream.isBlank()) {
      return;
    }
    stream.setLineage(lineage()); // After damage, it tells which of the edits may be salvaged.
    // An image may yet make a kept copy of this replica's past.
    if (!store.log().hasImages()) {
      former.release();
    }
  }

  /** Returns false during an import, and while a peer's snapshot is announced but not restored. */
  public boolean isSettled() {
    return upgrade == null && !stream.missing().contains(OPEN_END);
  }

  /** Returns whether any edits are missing, even if they are {@link #lost}. */
  public boolean lacksEdits() {
    return !stream.missing().isEmpty();
  }

  /**
   * Returns whether edits may have yet to be copied from peers, or to reach the disk after that.
   */
  public boolean isIncomplete() {
    return !stream.isChecked() || !stream.missing().minus(lost()).isEmpty();
  }

  /** Returns whether none of these edits is missing, as far as a survey has shown. */
  public boolean lacksNoneOf(Ranges ordinals) {
    return stream.isChecked() && isSettled() && stream.missing().within(ordinals).isEmpty();
  }

  /** Returns whether some of these edits are no longer wanted here, and have not expired. */
  public boolean hasGivenUpAnyOf(Ranges ordinals) {
    return !Ranges.of(stream.expiredThrough(), stream.floor()).within(ordinals).isEmpty();
  }

  /** Returns the ordinals that this replica has cut for room. Its peers may have them. */
  public Ranges cut() {
    return stream.cut();
  }

  /** Returns the missing ordinals that every other member has said that it lacks too. */
  public Ranges lost() {
    return stream.lost();
  }

  /** Returns the first ordinals above {@code after}, and up to this {@code seq}, to copy now. */
  public Ranges.@Nullable Range nextToCopy(long after, long seq) {
    if (stream.missing().contains(OPEN_END)) {
      // The snapshot was lost to a crash. The copy must not chase a busy board's edits for ever.
      stream.endAt(jumps.ordinalOf(seq));
    }
    Ranges wanted = stream.wanted().within(Ranges.of(after, jumps.ordinalOf(seq)));
    boolean isImportFirst = upgrade != null && !upgrade.needsPeers();
    return wanted.isEmpty() || isImportFirst ? null : wanted.ranges().get(0);
  }

  public boolean mayCopyPacked() {
    return store.log().format() >= Formats.PACKED_HISTORY;
  }

  /**
   * Gives the entries in a peer's answer to a request for those after an ordinal, or none. The
   * callback may run within this call.
   */
  public void entriesIn(Answer answer, long after, Consumer<List<Entry>> done) {
    if (answer instanceof Answer.PackedEdits packed) {
      store
          .archive()
          .unpack(
              packed.parcel(),
              after,
              packed.count(),
              entries -> done.accept(packed.lineage() == lineage() ? entries : List.of()));
    } else if (answer instanceof Answer.Edits page) {
      done.accept(page.events().stream().map(it -> entryOf(it, page)).toList());
    } else {
      done.accept(List.of());
    }
  }

  /** Gives those edits in a kept copy's answer that run on without a gap, within two seqs. */
  public List<Entry> entriesIn(Answer answer, long afterSeq, long lastSeq) {
    var entries = new ArrayList<Entry>();
    if (answer instanceof Answer.Edits page && !page.events().isEmpty()) {
      long next = Math.max(afterSeq + 1, page.events().get(0).seq());
      for (Event.Edit edit : page.events()) {
        if (edit.seq() != next++ || edit.seq() > lastSeq) {
          break;
        }
        entries.add(entryOf(edit, page));
      }
    }
    return entries;
  }

  private Entry entryOf(Event.Edit edit, Answer.Edits page) {
    return ArchivedEdit.toEntry(jumps.ordinalOf(edit.seq()), edit, page.bases().get(edit.seq()));
  }

  /** Adds consecutive edits that a peer has sent, of which there is at least one. */
  public void addCopies(List<Entry> entries) {
    long first = entries.get(0).ordinal();
    if (lost().contains(first)) {
      stream.unmarkLostAfter(first - 1); // The peer's files are back, and may have the rest too.
    }
    stream.supply(entries);
  }

  /** Stops keeping, and asking for, the edits up to this ordinal. */
  public void discardThrough(long ordinal) {
    stream.raiseFloor(ordinal);
  }

  /** Returns whether a board at this {@code seq} has had edits, and none can be dated any more. */
  public boolean lacksTimeOfLastEdit(long seq) {
    long last = jumps.ordinalOf(seq);
    return last > 0 && beginsAfter(last) && schedule.lastMillis() == 0;
  }

  /** Returns whether a board that has been restored has had no edit since. */
  public boolean isAsRestored() {
    return schedule.isUnbegun();
  }

  /** Returns whether no edit up to this ordinal is kept or awaited. */
  public boolean beginsAfter(long ordinal) {
    return ordinal < stream.first();
  }

  /** Works like {@link #discardThrough}, for edits that have outlived their retention. */
  public void expireThrough(long ordinal) {
    stream.expireThrough(ordinal);
  }

  /**
   * Stops waiting for ordinals that no member has. They are no loss if the history would begin with
   * them, and a member's history begins after them.
   */
  public void onLackingEverywhere(long after, long last, boolean isGone) {
    if (isGone && beginsAfter(after)) {
      discardThrough(last);
    } else {
      stream.markLost(Ranges.of(after, last));
    }
  }

  /**
   * Takes back a page of the edits that this replica had recorded itself, before a peer's snapshot
   * or in a former history. That is the last resort, when no peer has them.
   */
  public void salvage(long after, long last, Consumer<Outcome> done) {
    salvageUnconfirmed(
        after,
        last,
        outcome -> {
          if (outcome == Outcome.MISSING) {
            salvageFormer(after, last, done);
          } else {
            done.accept(outcome);
          }
        });
  }

  public void salvageFormer(long after, long last, Consumer<Outcome> done) {
    former.read(
        group.roster().era(),
        Ranges.of(after, Math.min(last, lastUnrefuted)),
        entries -> {
          if (!entries.isEmpty()) {
            stream.supply(entries);
          }
          done.accept(entries.isEmpty() ? Outcome.MISSING : Outcome.FOUND);
        },
        () -> done.accept(Outcome.UNREADABLE));
  }

  private void salvageUnconfirmed(long after, long last, Consumer<Outcome> done) {
    if (after >= lastUnrefuted) {
      done.accept(Outcome.MISSING);
      return;
    }
    long end = Math.min(last, after + HistoryPage.MAX_EDITS);
    var page = new EntryPage(after, end, HistoryPage.MAX_BYTES);
    stream.readUnconfirmed(
        page,
        () -> {
          List<Entry> sound =
              page.entries().stream().filter(it -> it.ordinal() <= lastUnrefuted).toList();
          stream.supply(sound);
          if (sound.isEmpty()) {
            stream.onNotStored(Ranges.of(after, last));
          }
          done.accept(sound.isEmpty() ? Outcome.MISSING : Outcome.FOUND);
        },
        () -> done.accept(Outcome.UNREADABLE));
  }

  /**
   * Reads a page of up to {@code count} edits from {@code after + 1} on, all of which must have
   * been applied. The callback runs later.
   *
   * @param isWanted is asked when the read's turn comes. If it says no, the callback never runs
   * @return what withdraws the read while it waits for its turn
   */
  public Runnable read(
      String board, long after, long count, BooleanSupplier isWanted, Consumer<HistoryPage> done) {
    return read(board, after, count, false, false, isWanted, done);
  }

  /**
   * Works like the other form. A read that yields waits while any other does, and one that is
   * packed gives {@link HistoryPage#packed}.
   */
  public Runnable read(
      String board,
      long after,
      long count,
      boolean yields,
      boolean isPacked,
      BooleanSupplier isWanted,
      Consumer<HistoryPage> done) {
    var read =
        new PageRead(
            board, after, (int) Math.min(count, HistoryPage.MAX_EDITS), isPacked, isWanted, done);
    if (yields) {
      read.page.allowMemory();
      budget().addLast(read);
    } else {
      budget().add(this, read);
    }
    return () -> budget().remove(this, read);
  }

  /** Returns whether the cluster's format has the answers that give the past. */
  public boolean servesPast() {
    return store.log().format() >= Formats.BASES;
  }

  /** Returns whether so many reads wait on this server that a request should be refused. */
  public boolean isCrowded() {
    return budget().isCrowded(this);
  }

  HistoryBudget budget() {
    return store.budget();
  }

  HistoryStore store() {
    return store;
  }

  ArchiveStream stream() {
    return stream;
  }

  BaseSchedule schedule() {
    return schedule;
  }

  /** Says why a read has not found this edit. */
  Outcome lackOf(long ordinal) {
    counters.historyMisses().increment();
    return stream.isGone(ordinal) || lost().contains(ordinal) ? Outcome.GONE : Outcome.MISSING;
  }

  /** A page may begin in the log of an earlier release, and go on in the archive. */
  void fill(EntryPage page, Runnable done, Runnable failed) {
    Runnable readArchive = () -> stream.read(page, done, failed);
    if (upgrade != null && upgrade.covers(page.last() + 1) && !page.isFull()) {
      upgrade.read(page, () -> fill(page, done, failed), readArchive, failed);
    } else {
      readArchive.run();
    }
  }

  private final class PageRead implements HistoryBudget.Read {
    private final String board;
    private final long afterSeq;
    private final long after;
    private final EntryPage page;
    private final boolean isPacked;
    private final BooleanSupplier isWanted;
    private final Consumer<HistoryPage> done;
    private final long askedLineage = lineage();

    PageRead(
        String board,
        long afterSeq,
        int count,
        boolean isPacked,
        BooleanSupplier isWanted,
        Consumer<HistoryPage> done) {
      this.board = board;
      this.afterSeq = afterSeq;
      this.after = jumps.ordinalOf(afterSeq);
      this.page = new EntryPage(after, after + count, HistoryPage.MAX_BYTES);
      this.isPacked = isPacked;
      this.isWanted = isWanted;
      this.done = done;
    }

    @Override
    public boolean start() {
      if (!isWanted.getAsBoolean()) {
        return false;
      }
      fill(page, this::onRead, this::onUnreadable);
      return true;
    }

    private void onUnreadable() {
      finish(HistoryPage.empty(Outcome.UNREADABLE));
    }

    private void onRead() {
      List<Entry> entries = page.entries();
      if (askedLineage != lineage()) {
        finish(HistoryPage.empty(Outcome.UNREADABLE)); // The edits may have other numbers now.
      } else if (entries.isEmpty()) {
        finish(HistoryPage.empty(lackOf(after + 1)));
      } else if (isPacked) {
        store.archive().pack(entries, this::onPacked);
      } else {
        List<Event.Edit> events =
            entries.stream()
                .map(it -> ArchivedEdit.toEvent(it, board, afterSeq + it.ordinal() - after))
                .toList();
        Map<Long, byte[]> bases = ArchivedEdit.basesOf(entries, it -> afterSeq + it - after);
        finish(new HistoryPage(events, bases, Outcome.FOUND, null));
      }
    }

    private void onPacked(byte[] parcel) {
      var packed = new Answer.PackedEdits(askedLineage, page.entries().size(), parcel);
      finish(new HistoryPage(List.of(), Map.of(), Outcome.FOUND, packed));
    }

    private void finish(HistoryPage page) {
      done.accept(page);
      budget().onPageRead();
    }
  }
}
