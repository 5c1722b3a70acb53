package tessera.group.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.api.SetAsideCopy;
import tessera.log.Extent;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * The parts of the copies that are set aside. Each has a small ledger that the log moves by itself.
 * Freeing a segment therefore rewrites only what lies in that segment, which fits the reserve of a
 * full disk however large a copy is.
 */
public final class SetAsideParts {
  private static final Logger LOG = LoggerFactory.getLogger(SetAsideParts.class);
  private static final int FIRST_LEDGER = SetAsideCopy.FIRST_PART_LEDGER;
  private static final int END_LEDGER = 2 * FIRST_LEDGER;

  /** A ledger whose checkpoint has the bytes of one {@link Extent} of a copy. */
  public record Part(int ledgerNumber, boolean isOfCheckpoint) {}

  /** Identifies a copy. Its number is not enough, since damage can undo the erasure of a ledger. */
  private record Owner(int number, long wallMillis) {
    static Owner of(SetAsideCopy copy) {
      return new Owner(copy.number(), copy.wallMillis());
    }
  }

  private final Log log;
  private final Map<Owner, Map<Integer, Part>> parts = new HashMap<>();

  /** The ledgers in use, counted from the first. */
  private final BitSet used = new BitSet();

  /** The copies of which this process has kept an image, before it gave up a part. */
  private final Set<Owner> imaged = new HashSet<>();

  /** Finds the parts that are in the log, and changes nothing. */
  public SetAsideParts(Log log) {
    this.log = log;
    for (int number : log.ledgers(Log.Namespace.SERVER)) {
      Ledger ledger = log.ledger(Log.Namespace.SERVER, number);
      byte[] state = ledger.state();
      if (isOfParts(number) && state != null && ledger.lastIndex() > 0) {
        var in = new Decoder(state);
        partsOf(new Owner(in.int31(), in.fixed64())).put(in.int31(), new Part(number, in.flag()));
        used.set(number - FIRST_LEDGER);
      }
    }
  }

  /** Returns a part of a copy, unless it was lost to damage. */
  public Optional<Part> find(SetAsideCopy copy, int index) {
    return Optional.ofNullable(parts.getOrDefault(Owner.of(copy), Map.of()).get(index));
  }

  public Ledger ledgerOf(Part part) {
    return log.ledger(Log.Namespace.SERVER, part.ledgerNumber());
  }

  /** Returns the copies in the log, with those that have lost their description. */
  public List<SetAsideCopy> allCopies() {
    var copies = new ArrayList<>(SetAsideCopy.allIn(log));
    copies.addAll(copiesWithoutDescription());
    return copies;
  }

  /** Returns whether recovery has found all that was set aside. */
  boolean isWhole(SetAsideCopy copy) {
    return copy.parts() == 0
        ? !SetAsideCopy.ledgerOf(copy.number(), log).wasDamaged()
        : IntStream.range(0, copy.parts()).allMatch(index -> find(copy, index).isPresent());
  }

  /**
   * Describes anew each copy whose own ledger is lost to damage. Nothing says that it may expire.
   */
  List<SetAsideCopy> copiesWithoutDescription() {
    var copies = new ArrayList<SetAsideCopy>();
    parts.forEach(
        (owner, own) -> {
          Ledger ledger = SetAsideCopy.ledgerOf(owner.number(), log);
          if (ledger.state() == null && ledger.wasDamaged()) {
            int count = Collections.max(own.keySet()) + 1;
            copies.add(SetAsideCopy.unknown(owner.number(), owner.wallMillis()).dividedInto(count));
          }
        });
    return copies;
  }

  /** Takes charge of these copies' parts, and erases what a crash or damage has left of others. */
  void keepOnlyThoseOf(Collection<SetAsideCopy> copies) {
    Set<Owner> divided =
        copies.stream().filter(copy -> copy.parts() > 0).map(Owner::of).collect(Collectors.toSet());
    parts.keySet().retainAll(divided);
    used.clear();
    parts.forEach((owner, own) -> own.forEach((index, part) -> track(owner, index, part)));
    for (int number : log.ledgers(Log.Namespace.SERVER)) {
      if (isOfParts(number) && !used.get(number - FIRST_LEDGER)) {
        log.ledger(Log.Namespace.SERVER, number).erase();
      }
    }
  }

  void add(SetAsideCopy copy, List<Extent> extents) {
    Owner owner = Owner.of(copy);
    for (int index = 0; index < extents.size(); index++) {
      Extent extent = extents.get(index);
      var part = new Part(FIRST_LEDGER + used.nextClearBit(0), extent.isOfCheckpoint());
      ledgerOf(part).referTo(extent, describe(owner, index, part));
      partsOf(owner).put(index, part);
      track(owner, index, part);
    }
  }

  /** Adds a part whose bytes are not in the log yet. */
  void put(SetAsideCopy copy, int index, byte[] bytes, boolean isOfCheckpoint) {
    Owner owner = Owner.of(copy);
    var part = new Part(FIRST_LEDGER + used.nextClearBit(0), isOfCheckpoint);
    ledgerOf(part).reduceTo(describe(owner, index, part));
    ledgerOf(part).replace(1, bytes, List.of());
    partsOf(owner).put(index, part);
    track(owner, index, part);
  }

  private static byte[] describe(Owner owner, int index, Part part) {
    var state = new Encoder().number(owner.number()).fixed64(owner.wallMillis());
    return state.number(index).flag(part.isOfCheckpoint()).toBytes();
  }

  void erase(SetAsideCopy copy) {
    partsOf(Owner.of(copy)).values().forEach(this::erase);
    parts.remove(Owner.of(copy));
  }

  private void track(Owner owner, int index, Part part) {
    used.set(part.ledgerNumber() - FIRST_LEDGER);
    Ledger ledger = ledgerOf(part);
    ledger.onCheckpointWanted(() -> ledger.carryForward(() -> onUnreadable(owner, index, part)));
  }

  /** A part that cannot be moved would keep the log from freeing any segment. */
  private void onUnreadable(Owner owner, int index, Part part) {
    LOG.error("A copy that was set aside is damaged; only what comes before can be salvaged");
    if (imaged.add(owner)) {
      log.keepImage();
    }
    partsOf(owner).remove(index);
    erase(part);
  }

  private void erase(Part part) {
    used.clear(part.ledgerNumber() - FIRST_LEDGER);
    ledgerOf(part).erase();
  }

  private Map<Integer, Part> partsOf(Owner owner) {
    return parts.computeIfAbsent(owner, unused -> new HashMap<>());
  }

  private static boolean isOfParts(int ledgerNumber) {
    return ledgerNumber >= FIRST_LEDGER && ledgerNumber < END_LEDGER;
  }
}
