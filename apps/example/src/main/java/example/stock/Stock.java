package example.stock;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.SelfCheckingState;
import tessera.app.StateHash;

/**
 * The state of one warehouse. A hold reserves the quantity that it will take, so several holds can
 * share one item.
 */
final class Stock implements SelfCheckingState {
  private static final class Shelf {
    long count;

    // The sums of what holds will take and bring. Neither is part of the JSON or the hash.
    long leaving;
    long arriving;
  }

  private final SortedMap<String, Shelf> shelves = new TreeMap<>();
  private StateHash hash = StateHash.ZERO;

  Stock(Map<String, Long> counts) {
    for (String item : counts.keySet()) {
      shelves.put(item, new Shelf());
      hash = hash.plus(hashOf(item, 0));
    }
    counts.forEach(this::add);
  }

  @Override
  public Optional<Rejection> apply(byte[] opsJson, long seq) {
    var changes = StockApp.changesIn(opsJson);
    Optional<Rejection> rejection = judge(changes);
    if (rejection.isEmpty()) {
      changes.forEach(this::add);
    }
    return rejection;
  }

  @Override
  public HoldAttempt hold(byte[] opsJson) {
    var changes = StockApp.changesIn(opsJson);
    Optional<Rejection> rejection = judge(changes);
    if (rejection.isPresent()) {
      return rejection.get();
    }
    changes.forEach((item, change) -> expect(item, change, +1));
    return new Hold() {
      @Override
      public void apply(long seq) {
        release();
        changes.forEach(Stock.this::add);
      }

      @Override
      public void release() {
        changes.forEach((item, change) -> expect(item, change, -1));
      }
    };
  }

  @Override
  public StateHash hash() {
    return hash;
  }

  @Override
  public boolean matchesItsHash() {
    return shelves.entrySet().stream()
        .map(shelf -> hashOf(shelf.getKey(), shelf.getValue().count))
        .reduce(StateHash.ZERO, StateHash::plus)
        .equals(hash);
  }

  @Override
  public byte[] toJson() {
    var counts = new TreeMap<String, Long>();
    shelves.forEach((item, shelf) -> counts.put(item, shelf.count));
    return StockApp.JSON.writeValueAsBytes(counts);
  }

  /**
   * Accepts an edit that fits however the holds end, rejects one that can never fit, and otherwise
   * returns "held".
   */
  private Optional<Rejection> judge(SortedMap<String, Long> changes) {
    Rejection lasting = null;
    for (var change : changes.entrySet()) {
      String item = change.getKey();
      Shelf shelf = shelves.get(item);
      if (shelf == null) {
        lasting = new Rejection("missing", "this warehouse does not keep that item");
      } else if (shelf.count + shelf.arriving + change.getValue() < 0) {
        lasting = new Rejection("short", "there are only " + shelf.count + " " + item);
      } else if (shelf.count - shelf.leaving + change.getValue() < 0) {
        return Optional.of(new Rejection(Rejection.HELD, item + " are on the move"));
      }
    }
    return Optional.ofNullable(lasting);
  }

  private void expect(String item, long change, int sign) {
    Shelf shelf = shelfOf(item);
    shelf.leaving += sign * Math.max(0, -change);
    shelf.arriving += sign * Math.max(0, change);
  }

  private void add(String item, long change) {
    Shelf shelf = shelfOf(item);
    hash = hash.minus(hashOf(item, shelf.count)).plus(hashOf(item, shelf.count + change));
    shelf.count += change;
  }

  private Shelf shelfOf(String item) {
    return Objects.requireNonNull(shelves.get(item));
  }

  private static StateHash hashOf(String item, long count) {
    var hash = Hashing.xxh3_128().hashStream().putString(item).putLong(count).get();
    return new StateHash(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }
}
