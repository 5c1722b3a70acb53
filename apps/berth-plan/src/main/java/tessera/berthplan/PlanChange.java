package tessera.berthplan;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.app.Change;

/** A prepared change of a plan. Berths and cranes are known by their titles, such as crane 'C1'. */
final class PlanChange implements Change {
  /** The reused names by which each side of a merge has placed calls. */
  record Choices(Set<String> own, Set<String> others) {
    static final Choices NONE = new Choices(Set.of(), Set.of());
  }

  private record Stay(Utf8Text vessel, long start) {}

  private final List<byte[]> steps;
  private final Choices choices;

  /** The ships that it books, or writes over another vessel. */
  private final Map<Utf8Text, Call> arriving;

  /** The ships that it cancels, or writes another vessel over. */
  private final Map<Utf8Text, Call> leaving;

  /** Those again, since a ship may have got another id after its move. */
  private final Map<Stay, Call> leavingStays = new HashMap<>();

  private final Set<String> addedPieces;
  private final Set<String> removedPieces;

  PlanChange(
      Parser.Contents present, Parser.Contents to, Choices choices, int maxBytes, long stateBytes) {
    this.steps = new PlanDiff(present, to).steps(maxBytes, stateBytes);
    this.choices = choices;
    this.arriving = shipsOnlyIn(to, present);
    this.leaving = shipsOnlyIn(present, to);
    leaving.values().stream()
        .filter(call -> call.vessel().length() > 0)
        .forEach(call -> leavingStays.put(new Stay(call.vessel(), call.start()), call));
    this.addedPieces = addedBy(to.equipment());
    this.removedPieces = addedBy(present.equipment());
    addedPieces.removeAll(removedPieces);
    removedPieces.removeAll(addedBy(to.equipment()));
  }

  private static Map<Utf8Text, Call> shipsOnlyIn(Parser.Contents plan, Parser.Contents other) {
    var ships = new HashMap<>(PlanDiff.byId(plan.calls()));
    for (Call call : other.calls()) {
      String vessel = call.vessel().toString();
      ships.computeIfPresent(
          call.id(), (id, own) -> own.vessel().toString().equalsIgnoreCase(vessel) ? null : own);
    }
    return ships;
  }

  static Set<String> titlesOf(Collection<Utf8Text> berths, Collection<Utf8Text> cranes) {
    var titles = new HashSet<String>();
    berths.forEach(name -> titles.add("berth '" + name + "'"));
    cranes.forEach(name -> titles.add("crane '" + name + "'"));
    return titles;
  }

  private static Set<String> addedBy(Op.Equip equip) {
    return titlesOf(equip.addBerths(), equip.addCranes());
  }

  private static Set<String> removedBy(Op.Equip equip) {
    return titlesOf(equip.removeBerths(), equip.removeCranes());
  }

  @Override
  public List<byte[]> steps() {
    return steps;
  }

  @Override
  public boolean isGuarded() {
    return true;
  }

  @Override
  public boolean mayHalveMoves() {
    return !(arriving.isEmpty()
        && leaving.isEmpty()
        && addedPieces.isEmpty()
        && removedPieces.isEmpty());
  }

  @Override
  public Map<String, Harm> harmTo(byte[] moveOpsJson, boolean isOwn) {
    return harmTo(moveOpsJson, isOwn, new ShipTrail(Map.of()), 0);
  }

  @Override
  public Optional<Trail> trail() {
    if (arriving.values().stream().allMatch(call -> call.vessel().length() == 0)) {
      return Optional.empty();
    }
    var ships = new ShipTrail(arriving);
    return Optional.of(
        new Trail() {
          @Override
          public void add(long seq, byte[] opsJson) {
            ships.add(seq, Parser.ops(opsJson));
          }

          @Override
          public Map<String, Harm> harmTo(long seq, byte[] moveOpsJson) {
            return PlanChange.this.harmTo(moveOpsJson, false, ships, seq);
          }
        });
  }

  private Map<String, Harm> harmTo(byte[] moveOpsJson, boolean isOwn, ShipTrail ships, long seq) {
    var tally = new Tally(isOwn);
    for (Op op : Parser.ops(moveOpsJson)) {
      if (op instanceof Op.Book book) {
        tally.addCall(book.id(), true);
        tally.addArriving(ships.shipUnder(seq, book.id()), true);
        Call renamed = leavingStays.get(new Stay(book.call().vessel(), book.call().start()));
        if (renamed != null && !isOwn) {
          tally.add(renamed.title(), true, false);
        }
      } else if (op instanceof Op.Cancel cancel) {
        if (!ships.wasStranger(seq, cancel.id())) {
          tally.addCall(cancel.id(), false);
        }
        tally.addArriving(ships.shipUnder(seq, cancel.id()), false);
      } else if (op instanceof Op.Amend amend && amend.set().vessel() != null) {
        tally.addCall(amend.id(), true);
        tally.addCall(amend.id(), false);
      } else if (op instanceof Op.Equip equip) {
        addedBy(equip).stream().sorted().forEach(piece -> tally.addPiece(piece, true));
        removedBy(equip).stream().sorted().forEach(piece -> tally.addPiece(piece, false));
      }
    }
    return tally.harms;
  }

  /** The harm to what one move has brought and taken. */
  private final class Tally {
    final Map<String, Harm> harms = new LinkedHashMap<>();
    private final boolean isOwn;

    Tally(boolean isOwn) {
      this.isOwn = isOwn;
    }

    void addCall(Utf8Text id, boolean isBrought) {
      addArriving(arriving.get(id), isBrought);
      Optional.ofNullable(leaving.get(id)).ifPresent(call -> add(call.title(), isBrought, false));
    }

    void addArriving(@Nullable Call call, boolean isBrought) {
      if (call != null) {
        add(call.title(), isBrought, true);
      }
    }

    void addPiece(String title, boolean isBrought) {
      if (addedPieces.contains(title) || removedPieces.contains(title)) {
        add(title, isBrought, addedPieces.contains(title));
      }
    }

    /** A copy's move is repeated by half, and the board's is taken back by half. */
    void add(String title, boolean isBroughtByMove, boolean isBroughtByChange) {
      if ((isBroughtByMove == isBroughtByChange) == isOwn) {
        harms.put(title, isBroughtByChange ? Harm.DOUBLES : Harm.LOSES);
      } else {
        harms.putIfAbsent(title, Harm.NONE);
      }
    }
  }

  @Override
  public boolean reliesOnPlaces() {
    return !choices.own().isEmpty() || !choices.others().isEmpty();
  }

  /** A name that is marked already can pass on again, which no state shows. */
  @Override
  public Optional<String> shiftIn(byte[] opsJson, boolean isOwn) {
    for (Op op : Parser.ops(opsJson)) {
      if (op instanceof Op.Equip equip) {
        Set<String> passed = addedBy(equip);
        passed.retainAll(removedBy(equip));
        passed.retainAll(isOwn ? choices.others() : choices.own());
        if (!passed.isEmpty()) {
          return passed.stream()
              .sorted()
              .findFirst()
              .map(it -> "has renumbered " + it + ", so a call may come to lie in the wrong place");
        }
      }
    }
    return Optional.empty();
  }
}
