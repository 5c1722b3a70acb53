package tessera.archive;

import java.util.List;
import java.util.function.Consumer;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.log.Ledger;

/**
 * One owner's entries in the {@link Archive}. The entries up to the <em>floor</em> are gone for
 * good. Each later one, up to the last, is <em>held</em> or else <em>missing</em>. An entry is
 * missing until the owner supplies it if the owner has said so, and for as long as surveys do not
 * find it.
 *
 * <p>The stream's random id, its floor and what the owner has said are the state of a ledger. So
 * they change in the log's order with the rest of the owner's data, and an owner that was erased
 * never finds the entries of its former life. The last ordinal is not stored, since the owner knows
 * it.
 *
 * <p>The state is the only key to the packs, so it is used even if its ledger is damaged. Surveys
 * show what the packs really have.
 */
public final class ArchiveStream {
  /** What a stream needs of its owner. */
  public interface Owner {
    Retention retention();

    /** Is called when the missing entries have changed. */
    void onMissingChanged();

    /** Whether others keep the new entries, and can supply them once the archive has room again. */
    default boolean mayLeaveOut() {
      return false;
    }
  }

  static final long NO_ID = 0;
  private static final byte[] NO_NOTE = {};
  private static final int MAX_REPLACED_RANGES = 16;

  private final Archive archive;
  private final Ledger ledger;
  private final Ages ages = new Ages();
  private Owner owner;
  private long id = NO_ID;
  private long last;

  /** When the last ordinal was set. */
  private long lastNanos;

  private long floor;

  /** The entries up to this one are gone for their age, and not for lack of room. */
  private long expiredThrough;

  /** The entries that have given way to a share of the disk, unless they have expired since. */
  private Ranges cut = Ranges.NONE;

  /** The entries that the last survey found in packs, whatever the owner has declared. */
  private Ranges surveyed = Ranges.NONE;

  /** The entries that have been or may have been in the archive since that survey began. */
  private Ranges storedSinceSurvey = Ranges.NONE;

  /** The entries that the owner has declared missing, whatever the packs have. */
  private Ranges declared = Ranges.NONE;

  /** The entries that the last survey found in no pack. */
  private Ranges unfound = Ranges.NONE;

  /** The entries of which an older pack may have a wrong version. Only the newest one counts. */
  private Ranges replaced = Ranges.NONE;

  private Successors successors = Successors.NONE;

  /** Whether the owner has said which ordinal is the last. */
  private boolean isLastKnown;

  /** The end that the owner has first given, if the latest survey had begun by then; or else 0. */
  private long unsurveyedThrough;

  private Ranges lost = Ranges.NONE;
  private long elsewhereThrough;
  private boolean isChecked = true;
  private boolean isUnsaved;
  private boolean mayLackChanges;

  /** The missing entries that have been supplied, and are not in a pack yet. */
  private Ranges supplied = Ranges.NONE;

  /** The supplied entries that have reached a pack which a running survey may not read. */
  private Ranges arrivedDuringSurvey = Ranges.NONE;

  private long lineage;
  private byte[] note = NO_NOTE;

  // The unprotected bytes in the last batch that this stream has appended to, and in the one
  // before.
  private long batch;
  private long bytesInBatch;
  private long bytesInBatchBefore;

  ArchiveStream(Archive archive, Ledger ledger, Owner owner) {
    this.archive = archive;
    this.ledger = ledger;
    this.owner = owner;
    byte[] state = ledger.state();
    if (state != null) {
      var in = new Decoder(state);
      id = in.fixed64();
      Ranges gone = Ranges.read(in);
      floor = gone.prefix();
      declared = aboveFloor(Ranges.read(in));
      lineage = in.number();
      // The first builds of format 11 end here, and list what is lost among what is gone.
      lost = aboveFloor(in.remaining() > 0 ? Ranges.read(in) : gone);
      unfound = lost;
      if (in.remaining() > 0) {
        ages.read(in);
      }
      replaced = in.remaining() > 0 ? Ranges.read(in) : Ranges.NONE;
      expiredThrough = in.remaining() > 0 ? in.number() : 0;
      successors = in.remaining() > 0 ? Successors.read(in) : Successors.NONE;
      note = in.remaining() > 0 ? in.bytes() : NO_NOTE;
      cut = in.remaining() > 0 ? Ranges.read(in) : Ranges.NONE;
      surveyed = Ranges.of(floor, Long.MAX_VALUE);
      isChecked = false;
      mayLackChanges = ledger.wasDamaged();
      archive.register(this);
    }
  }

  public void setOwner(Owner owner) {
    this.owner = owner;
  }

  /** Returns whether nothing has been added to this stream or said about it. */
  public boolean isBlank() {
    return id == NO_ID;
  }

  /** Adds the entry after the last, or replaces an earlier one and makes it the last. */
  public void append(long ordinal, long millis, Encoder content) {
    if (isBlank()) {
      save();
    }
    setLast(ordinal);
    if (archive.isOverrun() && owner.mayLeaveOut()) {
      leaveOut(ordinal);
      return;
    }
    if (batch != archive.openBatch()) {
      bytesInBatchBefore = batch + 1 == archive.openBatch() ? bytesInBatch : 0;
      bytesInBatch = 0;
      batch = archive.openBatch();
    }
    bytesInBatch += content.size();
    archive.add(id, ordinal, millis, content.buffer(), 0, content.size());
  }

  /** This is not stored, since a survey finds it again. */
  private void leaveOut(long ordinal) {
    boolean isFirst = !unfound.contains(ordinal - 1) || lost.contains(ordinal - 1);
    unfound = unfound.plus(Ranges.of(ordinal - 1, ordinal));
    if (isFirst) {
      owner.onMissingChanged();
    }
  }

  public long last() {
    return last;
  }

  /** Returns whether its ledger was damaged, until the owner has said where the stream ends. */
  public boolean mayLackChanges() {
    return mayLackChanges;
  }

  /** Says which ordinal is the last, when the owner's state has been replaced. */
  public void endAt(long ordinal) {
    unsurveyedThrough = isLastKnown ? Math.min(unsurveyedThrough, ordinal) : ordinal;
    markReplaced(Ranges.of(ordinal, last));
    storedSinceSurvey = storedSinceSurvey.plus(Ranges.of(ordinal, last));
    mayLackChanges = false;
    setLast(ordinal);
    change(() -> ceaseToMiss(Ranges.of(Math.max(ordinal, elsewhereThrough), Long.MAX_VALUE)));
  }

  /**
   * Copies the entries that are not in a pack yet into the log. Call it before logging a
   * checkpoint, after which a replay would no longer append them again.
   *
   * @return false if the log has no room for them. No checkpoint may be logged then
   */
  public boolean protect() {
    // What has been supplied would be supplied again after a crash.
    if (!archive.protect(id, supplied)) {
      return false;
    }
    if (!replaced.within(declared).isEmpty()) {
      save(); // No damage may leave a checkpoint without the word that these entries are wrong.
    }
    bytesInBatch = 0;
    bytesInBatchBefore = 0;
    return true;
  }

  /** Returns about how much {@link #protect} would log now. */
  public long unprotectedBytes() {
    return (archive.isWritten(batch) ? 0 : bytesInBatch)
        + (archive.isWritten(batch - 1) ? 0 : bytesInBatchBefore);
  }

  /** Returns a number that the owner has stored with the stream, to tell whose entries it has. */
  public long lineage() {
    return lineage;
  }

  public void setLineage(long number) {
    if (lineage != number) {
      lineage = number;
      save();
    }
  }

  /** Returns what an owner has stored for whoever finds the stream after it, or no bytes. */
  public byte[] note() {
    return note.clone();
  }

  public void setNote(byte[] bytes) {
    note = bytes.clone();
    save();
  }

  /** Declares these entries missing, even those that are held, unless they are gone. */
  public void want(Ranges ordinals) {
    markReplaced(ordinals.within(held()));
    storedSinceSurvey = storedSinceSurvey.plus(ordinals.within(held()));
    supplied = supplied.minus(ordinals);
    change(() -> declared = aboveFloor(declared.plus(ordinals)));
  }

  /** Lets the entries up to this ordinal go for good. */
  public void raiseFloor(long ordinal) {
    if (ordinal > floor) {
      change(() -> setFloor(ordinal));
    }
  }

  /** Works like {@link #raiseFloor}, for entries that are known to be too old. */
  public void expireThrough(long ordinal) {
    expiredThrough = Math.max(expiredThrough, ordinal);
    raiseFloor(ordinal);
  }

  public long expiredThrough() {
    return expiredThrough;
  }

  /** Returns the entries that have gone for lack of room, and that may not be too old yet. */
  public Ranges cut() {
    return cut.minus(Ranges.of(0, expiredThrough));
  }

  /** Notes that nobody could supply those of these entries that are wanted. They stay missing. */
  public void markLost(Ranges ordinals) {
    change(() -> lost = lost.plus(ordinals.within(wanted())));
  }

  /** Withdraws the {@linkplain #markLost mark} from the entries after this ordinal. */
  public void unmarkLostAfter(long ordinal) {
    change(() -> lost = lost.within(Ranges.of(0, ordinal)));
  }

  /** Returns the missing entries that have been {@linkplain #markLost marked as lost}. */
  public Ranges lost() {
    return lost;
  }

  /** Returns false from a start until a survey has looked for this stream's entries. */
  public boolean isChecked() {
    return isChecked;
  }

  /** Returns the entries that are missing, of which some may be on their way to the disk. */
  public Ranges missing() {
    return declared.plus(unfound.minus(Ranges.of(0, elsewhereThrough)));
  }

  /** Returns the missing entries that have yet to be supplied. */
  public Ranges wanted() {
    return missing().minus(supplied);
  }

  /**
   * Says that the owner has the entries up to this ordinal in another place, from which it will
   * supply those that are {@link #absent}. They are not missing until it says otherwise.
   */
  public void holdElsewhere(long ordinal) {
    if (isChecked) {
      unfound = unfound.plus(aboveFloor(Ranges.of(elsewhereThrough, ordinal)));
    }
    elsewhereThrough = ordinal;
  }

  /** Works like {@link #wanted}, and includes the entries that are held elsewhere. */
  public Ranges absent() {
    return declared.plus(unfound).minus(supplied);
  }

  /** Returns the entries that are held, or would be if their packs were found again. */
  public Ranges heldOrUnfound() {
    return Ranges.of(floor, last).minus(declared.minus(supplied));
  }

  /** Returns the entries that are declared missing, although the archive may have a version. */
  public Ranges unconfirmed() {
    return surveyed.plus(storedSinceSurvey).within(declared).minus(supplied);
  }

  /** Notes that a read has not found these {@link #unconfirmed} entries. */
  public void onNotStored(Ranges ordinals) {
    surveyed = surveyed.minus(ordinals);
    storedSinceSurvey = storedSinceSurvey.minus(ordinals);
  }

  /** Returns the entries that are known not to be stored, whatever the owner has declared. */
  public Ranges goneOrUnfound() {
    return Ranges.of(0, floor).plus(mayHaveUnread() ? Ranges.NONE : unfound.minus(supplied));
  }

  public long floor() {
    return floor;
  }

  public boolean isGone(long ordinal) {
    return ordinal <= floor;
  }

  /** Returns the end of the gone or wanted range that has this ordinal, or else the ordinal. */
  public long lackingThrough(long ordinal) {
    return isGone(ordinal) ? floor : wanted().plus(Ranges.of(0, ordinal)).prefix();
  }

  /** Returns the first ordinal that is neither gone nor lost, which may be one beyond the last. */
  public long first() {
    return Ranges.of(0, floor).plus(lost).prefix() + 1;
  }

  /**
   * Adds earlier entries, which must be in ascending order. They can be read at once, and cease to
   * be missing when they are on disk. Wait for {@link Archive#afterRoom} before the next call.
   */
  public void supply(List<Entry> entries) {
    if (isBlank()) {
      save();
    }
    Ranges ordinals = Ranges.of(entries).within(declared.plus(unfound));
    supplied = supplied.plus(ordinals);
    lost = lost.minus(ordinals);
    for (Entry it : entries) {
      archive.add(id, it.ordinal(), it.millis(), it.bytes(), it.offset(), it.length());
    }
    if (!ordinals.isEmpty()) {
      archive.afterWritten(() -> change(() -> ceaseToMiss(ordinals.within(supplied))));
    }
  }

  /**
   * Fills the page, up to the first entry that is not held. Leave it alone until one of the
   * callbacks has run, which happens later.
   *
   * @param failed runs if the disk cannot be read just now, or the stream is erased meanwhile
   */
  public void read(EntryPage page, Runnable done, Runnable failed) {
    Ranges held = held().within(Ranges.of(page.last(), page.end()));
    long through = held.contains(page.last() + 1) ? held.ranges().get(0).last() : page.last();
    read(
        page,
        through,
        () -> {
          if (!page.isFull() && page.last() < through) {
            archive.surveySoon();
          }
          done.run();
        },
        failed);
  }

  private void read(EntryPage page, long through, Runnable done, Runnable failed) {
    long askedId = id;
    boolean isInDoubt = mayHaveUnread() && unfound.contains(page.last() + 1);
    Runnable onRead =
        () -> (id != askedId || (isInDoubt && page.entries().isEmpty()) ? failed : done).run();
    archive.read(id, page, through, replaced, onRead, failed);
  }

  /** Looks in the index alone for a time, among entries after an ordinal whose times never fall. */
  public void findTime(long after, long millis, Consumer<TimeBounds> done) {
    archive.findTime(id, Math.max(after, floor), last, millis, done);
  }

  /** Returns whether missing entries may be in a pack that cannot be read just now. */
  public boolean mayHaveUnread() {
    return !unfound.isEmpty() && !archive.hasReadAll();
  }

  /** Works like {@link #read}, but also gives stored entries that were declared missing. */
  public void readUnconfirmed(EntryPage page, Runnable done, Runnable failed) {
    long through = isGone(page.last() + 1) ? 0 : Math.min(last, page.end());
    read(page, Math.max(page.last(), through), done, failed);
  }

  /**
   * Works like {@link #readUnconfirmed}, even beyond the last ordinal. The page stays empty only if
   * every pack could be read.
   */
  public void readStored(EntryPage page, Runnable done, Runnable failed) {
    long through = isGone(page.last() + 1) ? page.last() : page.end();
    Runnable onRead =
        () -> {
          if (!page.isFull() && held().contains(page.last() + 1)) {
            archive.surveySoon();
          }
          (page.entries().isEmpty() && !(isChecked && archive.hasReadAll()) ? failed : done).run();
        };
    read(page, through, onRead, failed);
  }

  /** Returns the lowest ordinal after which all entries up to this one are held. */
  public long heldAfter(long ordinal) {
    return held().runEndingAt(ordinal);
  }

  /** Takes the entries of another stream in place of its own, and leaves that one blank. */
  public void takeOver(ArchiveStream source) {
    erase();
    if (!source.isBlank()) {
      id = source.id;
      floor = source.floor;
      declared = source.declared;
      unfound = source.unfound;
      lost = source.lost;
      replaced = source.replaced;
      successors = source.successors;
      surveyed = source.surveyed.plus(source.storedSinceSurvey);
      save();
      source.erase();
      archive.register(this);
    }
  }

  /** Drops the ledger's records, which are not the stream's. */
  public void reduceLedger() {
    ledger.reduceTo(state());
  }

  /** Makes the stream blank. The room of its entries is freed later. */
  public void erase() {
    if (!isBlank() || ledger.lastIndex() > 0 || ledger.wasDamaged()) {
      ledger.erase();
    }
    boolean wasMissing = !missing().isEmpty() || !isChecked;
    archive.forget(this);
    id = NO_ID;
    last = 0;
    isLastKnown = false;
    mayLackChanges = false;
    replaced = Ranges.NONE;
    successors = Successors.NONE;
    lineage = 0;
    note = NO_NOTE;
    floor = 0;
    expiredThrough = 0;
    cut = Ranges.NONE;
    surveyed = Ranges.NONE;
    storedSinceSurvey = Ranges.NONE;
    elsewhereThrough = 0;
    ages.forgetThrough(Long.MAX_VALUE);
    isChecked = true;
    ceaseToMiss(Ranges.of(0, Long.MAX_VALUE));
    if (wasMissing) {
      owner.onMissingChanged();
    }
  }

  long id() {
    return id;
  }

  Successors successors() {
    return successors;
  }

  /** Is told of each pack, before the log lets go of the entries in it. */
  void onPacked(WriteBuffer buffer, PackStore.Added pack) {
    Ranges corrected = pack.corrected().get(id);
    if (corrected != null) {
      markReplaced(corrected);
    }
    if (!replaced.isEmpty()) {
      Ranges ordinals = Ranges.of(buffer.entriesOf(id)).within(replaced);
      if (!ordinals.isEmpty()) {
        successors = successors.above(floor).plus(pack.batch(), ordinals);
        archive.register(this);
        save();
      }
    }
  }

  void noteAge() {
    RunningTime time = archive.runningTime();
    if (last > floor
        && ages.note(last, time.millisAt(lastNanos), time.millis(), owner.retention())) {
      save();
    }
  }

  Survey.Item toSurvey(Ranges buffered) {
    Ranges expected = existing().minus(declared).minus(buffered);
    arrivedDuringSurvey = Ranges.NONE;
    unsurveyedThrough = 0;
    surveyed = surveyed.plus(storedSinceSurvey);
    storedSinceSurvey = buffered;
    Retention retention = owner.retention();
    long outlived = ages.outlivedThrough(retention, archive.runningTime().millis());
    return new Survey.Item(
        id,
        floor,
        last,
        expected,
        replaced,
        isLastKnown && declared.plus(unfound).isEmpty(),
        retention,
        Math.min(outlived, last));
  }

  void onSurveyed(Survey.Item item) {
    if (item.stream != id || !item.holdsUnder(owner.retention())) {
      item.keepAll();
    }
    if (item.stream != id) {
      return;
    }
    Ranges before = missing();
    long floorBefore = floor;
    Ranges lostBefore = lost;
    Ranges unseen = item.unseen.minus(arrivedDuringSurvey).within(existing());
    Ranges leftOutMeanwhile = Ranges.of(Math.max(item.last, elsewhereThrough), last);
    unfound = unseen.plus(unfound.within(supplied.plus(leftOutMeanwhile)));
    surveyed = archive.hasReadAll() ? item.counted : surveyed.plus(item.counted);
    cut = cut().plus(item.cut());
    lost = lost.within(declared.plus(unfound));
    setFloor(Math.max(floor, item.floor));
    expiredThrough = Math.max(expiredThrough, item.expiredThrough);
    isUnsaved |= floor != floorBefore || !lost.equals(lostBefore);
    if (isUnsaved && archive.mayUseLog()) {
      save();
    }
    if (!isChecked || !missing().equals(before)) {
      isChecked = true;
      owner.onMissingChanged();
    }
  }

  /** Takes those entries of an image of the log that no pack has, and that nothing has replaced. */
  void takeBack(WriteBuffer found) {
    // A survey looks for no entries of a stream whose owner had yet to say where it ends.
    Ranges unseen =
        unfound.plus(Ranges.of(floor, isLastKnown ? unsurveyedThrough : Long.MAX_VALUE));
    Ranges lacking = unseen.minus(supplied).minus(declared).minus(replaced);
    supply(found.entriesOf(id).stream().filter(it -> lacking.contains(it.ordinal())).toList());
  }

  private Ranges existing() {
    return Ranges.of(floor, Math.max(last, elsewhereThrough));
  }

  public Ranges held() {
    return Ranges.of(floor, last).minus(absent());
  }

  private Ranges aboveFloor(Ranges ordinals) {
    return ordinals.minus(Ranges.of(0, floor));
  }

  private void markReplaced(Ranges ordinals) {
    if (!aboveFloor(ordinals).minus(replaced).isEmpty()) {
      List<Ranges.Range> all = aboveFloor(replaced.plus(ordinals)).ranges();
      replaced = new Ranges(all);
      if (all.size() > MAX_REPLACED_RANGES) {
        Ranges.Range lastJoined = all.get(all.size() - MAX_REPLACED_RANGES);
        replaced = replaced.plus(Ranges.of(all.get(0).after(), lastJoined.last()));
      }
      save();
    }
  }

  private void setLast(long ordinal) {
    isLastKnown = true;
    last = ordinal;
    lastNanos = archive.runningTime().nanos();
  }

  private void setFloor(long ordinal) {
    floor = ordinal;
    ages.forgetThrough(ordinal);
    ceaseToMiss(Ranges.of(0, ordinal));
  }

  private void ceaseToMiss(Ranges ordinals) {
    arrivedDuringSurvey = arrivedDuringSurvey.plus(ordinals.within(supplied));
    declared = declared.minus(ordinals);
    unfound = unfound.minus(ordinals);
    supplied = supplied.minus(ordinals);
    lost = lost.minus(ordinals);
  }

  /** Makes a change, and stores it and tells the owner if it has had an effect. */
  private void change(Runnable change) {
    List<Object> before = List.of(floor, declared, unfound, lost);
    change.run();
    if (!before.equals(List.of(floor, declared, unfound, lost))) {
      save();
      owner.onMissingChanged();
    }
  }

  private void save() {
    isUnsaved = false;
    ledger.putState(state());
  }

  private byte[] state() {
    if (isBlank()) {
      id = archive.newStreamId();
      archive.register(this);
    }
    var out = new Encoder().fixed64(id);
    Ranges.of(0, floor).write(out);
    declared.write(out);
    out.number(lineage);

    lost.write(out);
    ages.write(out);
    replaced.write(out);
    successors.write(out.number(expiredThrough));
    boolean hasCut = !cut().isEmpty() && archive.format() >= Formats.WHOLE_HISTORIES;
    if (note.length > 0 || hasCut) {
      out.bytes(note);
    }
    if (hasCut) {
      cut().write(out);
    }
    return out.toBytes();
  }
}
