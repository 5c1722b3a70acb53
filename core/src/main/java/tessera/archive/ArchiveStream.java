package tessera.archive;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.log.Ledger;

/**
 * One owner's entries in the {@link Archive}. Each ordinal up to the last is <em>held</em>, or
 * <em>missing</em> and to be supplied by the owner, or <em>gone</em> for good.
 *
 * <p>The stream's random id, and what is missing and gone, are the state of a ledger. So they
 * change in the log's order with the rest of the owner's data, and an owner that was erased never
 * finds the entries of its former life. The last ordinal is not stored, since the owner knows it.
 */
public final class ArchiveStream {
  /** What a stream needs of its owner. */
  public interface Owner {
    /** Returns the time before which entries are no longer wanted, or 0. */
    long expiredBeforeMillis();

    /** Is called when the missing entries have changed. */
    void onMissingChanged();
  }

  private static final long NO_ID = 0;

  private final Archive archive;
  private final Ledger ledger;
  private final Owner owner;
  private long id = NO_ID;
  private long last;
  private Ranges gone = Ranges.NONE;
  private Ranges missing = Ranges.NONE;

  /** The missing entries that have been supplied, and are not in a pack yet. */
  private Ranges supplied = Ranges.NONE;

  private long lineage;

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
    // A damaged ledger may have the state of a former life.
    if (state != null && !ledger.wasDamaged()) {
      var in = new Decoder(state);
      id = in.fixed64();
      gone = Ranges.read(in);
      missing = Ranges.read(in);
      lineage = in.number();
      archive.register(this);
    }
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
    last = ordinal;
    if (batch != archive.openBatch()) {
      bytesInBatchBefore = batch + 1 == archive.openBatch() ? bytesInBatch : 0;
      bytesInBatch = 0;
      batch = archive.openBatch();
    }
    bytesInBatch += content.size();
    archive.offer(id, ordinal, millis, content);
  }

  /** Says which ordinal is the last, when the owner's state has been replaced. */
  public void endAt(long ordinal) {
    last = ordinal;
    setMissing(missing.within(Ranges.of(0, ordinal)));
  }

  /**
   * Copies the entries that are not in a pack yet into the log. Call it before logging a
   * checkpoint, after which a replay would no longer append them again.
   */
  public void protect() {
    archive.protect(id);
    bytesInBatch = 0;
    bytesInBatchBefore = 0;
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

  /** Declares these entries missing, even those that are held, unless they are gone. */
  public void want(Ranges ordinals) {
    supplied = supplied.minus(ordinals);
    setMissing(missing.plus(ordinals).minus(gone));
  }

  /** Declares these entries gone. */
  public void giveUp(Ranges ordinals) {
    if (!ordinals.minus(gone).isEmpty()) {
      gone = gone.plus(ordinals);
      if (!setMissing(missing.minus(ordinals))) {
        save();
      }
    }
  }

  /** Returns the entries that are missing, of which some may be on their way to the disk. */
  public Ranges missing() {
    return missing;
  }

  /** Returns the missing entries that have yet to be supplied. */
  public Ranges wanted() {
    return missing.minus(supplied);
  }

  public boolean isGone(long ordinal) {
    return gone.contains(ordinal);
  }

  /** Returns the end of the gone or wanted range that has this ordinal, or else the ordinal. */
  public long lackingThrough(long ordinal) {
    Ranges lacking = isGone(ordinal) ? gone : wanted();
    return lacking.plus(Ranges.of(0, ordinal)).prefix();
  }

  /** Returns the first ordinal that is not gone, which may be one beyond the last. */
  public long first() {
    return gone.prefix() + 1;
  }

  /**
   * Adds earlier entries, which must be in ascending order. They can be read at once, and cease to
   * be missing when they are on disk. Wait for {@link Archive#afterRoom} before the next call.
   */
  public void supply(List<Entry> entries) {
    if (isBlank()) {
      save();
    }
    Ranges ordinals = Ranges.of(entries).within(missing);
    supplied = supplied.plus(ordinals);
    for (Entry it : entries) {
      archive.add(id, it.ordinal(), it.millis(), it.bytes(), it.offset(), it.length());
    }
    if (!ordinals.isEmpty()) {
      archive.afterWritten(() -> setMissing(missing.minus(ordinals.within(supplied))));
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
    long askedId = id;
    archive.read(
        id,
        page,
        through,
        () -> {
          if (!page.isFull() && page.last() < through) {
            archive.surveySoon();
          }
          (id == askedId ? done : failed).run();
        },
        failed);
  }

  /** Returns the lowest ordinal after which all entries up to this one are held. */
  public long heldAfter(long ordinal) {
    return held().ranges().stream()
        .filter(range -> range.after() < ordinal && ordinal <= range.last())
        .mapToLong(Ranges.Range::after)
        .findAny()
        .orElse(ordinal);
  }

  /** Takes the entries of another stream in place of its own, and leaves that one blank. */
  public void takeOver(ArchiveStream source) {
    erase();
    if (!source.isBlank()) {
      id = source.id;
      gone = source.gone.plus(source.missing);
      archive.register(this);
      save();
      source.erase();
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
    boolean wasMissing = !missing.isEmpty();
    archive.forget(this);
    id = NO_ID;
    last = 0;
    lineage = 0;
    gone = Ranges.NONE;
    missing = Ranges.NONE;
    supplied = Ranges.NONE;
    if (wasMissing) {
      owner.onMissingChanged();
    }
  }

  long id() {
    return id;
  }

  Survey.Item toSurvey(Ranges buffered) {
    return new Survey.Item(id, gone.prefix(), held().minus(buffered), owner.expiredBeforeMillis());
  }

  void onSurveyed(Survey.Item item) {
    if (item.stream != id) {
      return;
    }
    if (archive.mayUseLog()) {
      giveUp(Ranges.of(0, item.floor));
      want(item.unseen.within(held()));
    } else {
      gone = gone.plus(Ranges.of(0, item.floor));
      if (!item.unseen.isEmpty()) {
        archive.surveySoon();
      }
    }
  }

  private Ranges held() {
    return Ranges.of(0, last).minus(gone).minus(wanted());
  }

  /** Returns whether that was a change. */
  private boolean setMissing(Ranges ordinals) {
    if (missing.equals(ordinals)) {
      return false;
    }
    missing = ordinals;
    supplied = supplied.within(missing);
    save();
    owner.onMissingChanged();
    return true;
  }

  private void save() {
    ledger.putState(state());
  }

  private byte[] state() {
    if (isBlank()) {
      id = archive.newStreamId();
      archive.register(this);
    }
    var out = new Encoder().fixed64(id);
    gone.write(out);
    missing.write(out);
    return out.number(lineage).toBytes();
  }
}
