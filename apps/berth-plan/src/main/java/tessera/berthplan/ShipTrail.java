package tessera.berthplan;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows the ships that a change would book through a board's edits. A cancellation names only an
 * id, which a ship may have got since, and which another ship may have had before.
 */
final class ShipTrail {
  /** Beyond this, further bookings are taken at their ids. */
  private static final int MAX_NOTES = 50_000;

  private record Mention(long seq, Utf8Text id) {}

  private final Map<Utf8Text, Call> arriving;
  private final Map<String, List<Call>> byVessel;

  /** The ships that are on the board under other ids, by those ids. */
  private final Map<Utf8Text, Call> aliases = new HashMap<>();

  private final Map<Mention, Call> underAlias = new HashMap<>();

  /** The arriving ships' ids that other vessels have at present. */
  private final Set<Utf8Text> lent = new HashSet<>();

  /** Where such vessels were cancelled. Each may be the ship itself, under a corrected name. */
  private final Map<Utf8Text, List<Mention>> doubtful = new HashMap<>();

  /** Those cancellations after which the ship itself got the id. */
  private final Set<Mention> ofStrangers = new HashSet<>();

  private int notes;

  ShipTrail(Map<Utf8Text, Call> arriving) {
    this.arriving = arriving;
    this.byVessel =
        arriving.values().stream()
            .filter(call -> call.vessel().length() > 0)
            .collect(groupingBy(ShipTrail::vesselOf));
  }

  private static String vesselOf(Call call) {
    return call.vessel().toString().toLowerCase(Locale.ROOT);
  }

  /** Takes the board's edits in their order. */
  void add(long seq, List<Op> ops) {
    var cancelled = new HashSet<Utf8Text>();
    for (Op op : ops) {
      if (op instanceof Op.Cancel cancel) {
        cancelled.add(
            aliases.containsKey(cancel.id()) ? aliases.get(cancel.id()).id() : cancel.id());
      }
    }
    for (Op op : ops) {
      if (op instanceof Op.Cancel cancel) {
        onCancelled(new Mention(seq, cancel.id()));
      } else if (op instanceof Op.Book book && notes < MAX_NOTES) {
        onBooked(new Mention(seq, book.id()), book.call(), cancelled);
      } else if (op instanceof Op.Amend amend && amend.set().vessel() != null) {
        lent.remove(amend.id());
      }
    }
  }

  private void onCancelled(Mention mention) {
    Call ship = aliases.remove(mention.id());
    if (ship != null) {
      underAlias.put(mention, ship);
    }
    if (lent.remove(mention.id())) {
      doubtful.computeIfAbsent(mention.id(), unused -> new ArrayList<>()).add(mention);
    }
  }

  /** A vessel may call every week, so its name alone does not tell the call. */
  private void onBooked(Mention mention, Call booked, Set<Utf8Text> cancelled) {
    Call namesake = arriving.get(booked.id());
    if (namesake != null && vesselOf(namesake).equals(vesselOf(booked))) {
      ofStrangers.addAll(doubtful.getOrDefault(booked.id(), List.of()));
      doubtful.remove(booked.id());
      return;
    } else if (namesake != null) {
      lent.add(booked.id());
      notes++;
    }
    for (Call ship : byVessel.getOrDefault(vesselOf(booked), List.of())) {
      boolean overlaps = booked.start() < ship.end() && ship.start() < booked.end();
      if (overlaps || (cancelled.contains(ship.id()) && !aliases.containsKey(booked.id()))) {
        aliases.put(booked.id(), ship);
        underAlias.put(mention, ship);
        notes++;
      }
    }
  }

  /** Returns the arriving ship that an edit has booked or cancelled under another id, if any. */
  @Nullable Call shipUnder(long seq, Utf8Text id) {
    return underAlias.get(new Mention(seq, id));
  }

  /** Whether the call that an edit has cancelled was not the arriving ship with that id. */
  boolean wasStranger(long seq, Utf8Text id) {
    return ofStrangers.contains(new Mention(seq, id));
  }
}
