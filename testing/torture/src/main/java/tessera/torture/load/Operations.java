package tessera.torture.load;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tessera.torture.plan.Call;
import tessera.torture.record.Json;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Generates edits. Plans are small and crowded, so that every kind of rejection is common. */
final class Operations {
  static final List<String> BERTHS = List.of("B1", "B2", "B3", "B4");
  static final List<String> CRANES = List.of("C1", "C2", "C3", "C4", "C5", "C6");

  /** Equipment that is repeatedly added and removed. */
  private static final List<String> SPARES = List.of("X1", "X2");

  private static final List<String> SHIPS = IntStream.range(0, 24).mapToObj(i -> "c" + i).toList();
  private static final long FIRST_HOUR = 1_800_000_000;
  private static final int HOURS = 48;
  private static final int HOUR = 3_600;

  private final Clients clients;
  private final Patches patches;

  Operations(Clients clients) {
    this.clients = clients;
    patches = new Patches(clients);
  }

  ArrayNode onOneBoard(Board board) {
    if (board.isDocument()) {
      return patches.onOneBoard(board, clients.any(SHIPS));
    }
    var ops = Json.array();
    var calls = List.copyOf(board.plan().calls().values());
    int roll = clients.random.nextInt(100);
    if (calls.size() < 2 || roll < 12) {
      return ops.add(book(board, clients.chance(0.8) ? absentShip(board) : clients.any(SHIPS)));
    }
    var call = clients.any(calls);
    if (roll < 19) {
      ops.add(touch("cancel", call));
    } else if (roll < 40) {
      ops.add(amend(call, slot(board, call.id()).without("id")));
    } else if (roll < 45) {
      var other = clients.any(calls);
      ops.add(amend(call, placeOf(other))).add(amend(other, placeOf(call)));
    } else if (roll < 51) {
      String change =
          clients.any(List.of("addBerths", "removeBerths", "addCranes", "removeCranes"));
      ops.addObject().put("op", "equip").putArray(change).add(clients.any(SPARES));
    } else if (roll < 53) {
      ops.add(amend(call, Json.object().put("end", call.start() - clients.random.nextInt(2))));
    } else if (roll < 55) {
      ops.add(touch("cancel", call)).add(book(board, call.id()));
    } else if (roll < 57) {
      ops.add(annotate(call, "half of an edit")).add(touch("cancel", clients.any(calls)));
    } else if (roll < 58 && clients.chance(0.2)) {
      // Far more than a datagram holds.
      IntStream.range(0, clients.random.nextInt(1, 12))
          .forEach(i -> ops.add(annotate(call, "x".repeat(4_000))));
    } else {
      ops.add(
          annotate(call, clients.chance(0.1) ? "" : "\"Göteborg\" ⚓ " + clients.random.nextInt()));
    }
    return ops;
  }

  /** An edit that changes nothing, and so is sure to apply. */
  static ArrayNode harmless(Board board) {
    if (board.isDocument()) {
      return Patches.harmless();
    }
    var ops = Json.array();
    ops.addObject().put("op", "equip").putArray("addCranes").add("visiting");
    ops.addObject().put("op", "equip").putArray("removeCranes").add("visiting");
    return ops;
  }

  /** One edit on several boards, or a few that are meant to be sent at the same moment. */
  List<Map<Board, ArrayNode>> onSeveralBoards() {
    var boards = clients.someBoards(3);
    var first = boards.get(0);
    var second = boards.get(1);
    var third = boards.get(2);
    int roll = clients.random.nextInt(100);
    if (roll < 55) {
      return List.of(move(first, second, shipToMove(first, second)));
    } else if (roll < 70) {
      String ship = shipToMove(first, second);
      return List.of(
          move(first, second, ship), move(first, clients.chance(0.5) ? second : third, ship));
    } else if (roll < 85) {
      return List.of(
          move(first, second, shipToMove(first, second)),
          move(second, third, shipToMove(second, third)),
          move(third, first, shipToMove(third, first)));
    }
    var parts = new LinkedHashMap<Board, ArrayNode>();
    for (var board : clients.someBoards(clients.random.nextInt(3, 9))) {
      var calls = List.copyOf(board.plan().calls().values());
      boolean plain = !calls.isEmpty() && clients.chance(0.8);
      parts.put(
          board,
          plain
              ? Json.array().add(annotate(clients.any(calls), "storm warning"))
              : onOneBoard(board));
    }
    return List.of(parts);
  }

  private Map<Board, ArrayNode> move(Board from, Board to, String ship) {
    var call = from.plan().calls().get(ship);
    var cancel =
        call == null ? Json.object().put("op", "cancel").put("id", ship) : touch("cancel", call);
    var parts = new LinkedHashMap<Board, ArrayNode>();
    parts.put(from, from.isDocument() ? patches.take(from, ship) : Json.array().add(cancel));
    parts.put(to, to.isDocument() ? patches.put(ship) : Json.array().add(book(to, ship)));
    return parts;
  }

  private String shipToMove(Board from, Board to) {
    var ships = new ArrayList<>(from.plan().calls().keySet());
    ships.removeAll(to.plan().calls().keySet());
    return clients.any(ships.isEmpty() ? SHIPS : ships);
  }

  private String absentShip(Board board) {
    var absent = SHIPS.stream().filter(ship -> !board.plan().calls().containsKey(ship)).toList();
    return clients.any(absent.isEmpty() ? SHIPS : absent);
  }

  private ObjectNode book(Board board, String ship) {
    var call = slot(board, ship);
    if (clients.chance(0.9)) {
      call.put("vessel", "MV " + ship);
    }
    return Json.object().put("op", "book").set("call", call);
  }

  /** A place for a ship, which is usually free. */
  private ObjectNode slot(Board board, String ship) {
    while (true) {
      long start = FIRST_HOUR + (long) HOUR * clients.random.nextInt(HOURS);
      var call = Json.object().put("id", ship).put("berth", equipment(BERTHS));
      call.put("start", start).put("end", start + (long) HOUR * clients.random.nextInt(1, 4));
      var cranes = IntStream.range(0, clients.random.nextInt(3)).mapToObj(i -> equipment(CRANES));
      call.set("cranes", Json.array(cranes.distinct().toList()));
      if (board.plan().hasRoomFor(call) || clients.chance(0.3)) {
        return call;
      }
    }
  }

  private String equipment(List<String> usual) {
    return clients.any(clients.chance(0.03) ? SPARES : usual);
  }

  private static ObjectNode placeOf(Call call) {
    var place =
        Json.object().put("berth", call.berth()).put("start", call.start()).put("end", call.end());
    return place.set("cranes", Json.array(call.cranes()));
  }

  private ObjectNode annotate(Call call, String note) {
    return amend(call, Json.object().put("note", note));
  }

  private ObjectNode amend(Call call, ObjectNode set) {
    return touch("amend", call).set("set", set);
  }

  private ObjectNode touch(String op, Call call) {
    var touch = Json.object().put("op", op).put("id", call.id());
    return clients.chance(0.5) ? touch.put("ifVersion", call.version()) : touch;
  }
}
