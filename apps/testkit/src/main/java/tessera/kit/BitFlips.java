package tessera.kit;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import tessera.app.App;
import tessera.app.SelfCheckingState;
import tessera.app.StateHash;

/**
 * Flips bits in a state by reflection, to show that its check is no mere {@code return true}. It
 * reaches the {@code int} and {@code long} fields that are not final, in the app's own objects.
 */
final class BitFlips {
  private static final int FLIPS = 8;
  private static final int MAX_OBJECTS = 10_000;

  private record Cell(Object owner, Field field) {
    void flip() throws IllegalAccessException {
      if (field.getType() == int.class) {
        field.setInt(owner, field.getInt(owner) ^ 1);
      } else {
        field.setLong(owner, field.getLong(owner) ^ 1);
      }
    }
  }

  private BitFlips() {}

  /** Describes a flip that changes the JSON of a copy, but neither its hash nor its check. */
  static Optional<String> unnoticedIn(Supplier<SelfCheckingState> copies, Random random) {
    try {
      for (int i = 0; i < FLIPS; i++) {
        SelfCheckingState state = copies.get();
        byte[] json = state.toJson();
        StateHash hash = state.hash();
        List<Cell> cells = cellsOf(state);
        if (cells.isEmpty()) {
          break;
        }
        Cell cell = cells.get(random.nextInt(cells.size()));
        cell.flip();
        if (hidesAChange(state, json, hash)) {
          return Optional.of("it is true after a bit of " + cell.field() + " has changed the JSON");
        }
      }
      return Optional.empty();
    } catch (IllegalAccessException e) {
      throw new AssertionError("only accessible fields are used", e);
    }
  }

  private static boolean hidesAChange(SelfCheckingState state, byte[] json, StateHash hash) {
    try {
      return !Arrays.equals(state.toJson(), json)
          && state.hash().equals(hash)
          && state.matchesItsHash();
    } catch (RuntimeException noticed) {
      return false;
    }
  }

  private static List<Cell> cellsOf(Object state) throws IllegalAccessException {
    var cells = new ArrayList<Cell>();
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var next = new ArrayDeque<Object>(List.of(state));
    while (!next.isEmpty() && seen.size() < MAX_OBJECTS) {
      Object owner = next.remove();
      if (seen.add(owner)) {
        var parts = new ArrayList<Object>(elementsOf(owner));
        for (Field field : fieldsOf(owner)) {
          if (!field.getType().isPrimitive()) {
            parts.add(field.get(owner));
          } else if (isMutableInteger(field)) {
            cells.add(new Cell(owner, field));
          }
        }
        parts.stream().filter(part -> part != null && !isShared(part, state)).forEach(next::add);
      }
    }
    return cells;
  }

  /** A flip in what other copies use too would spoil the rest of the check. */
  private static boolean isShared(Object part, Object state) {
    return part instanceof App
        || part instanceof Enum
        || !(part instanceof Map
            || part instanceof Collection
            || part instanceof Object[]
            || part.getClass().getPackageName().startsWith(state.getClass().getPackageName()));
  }

  private static boolean isMutableInteger(Field field) {
    return (field.getType() == int.class || field.getType() == long.class)
        && !Modifier.isFinal(field.getModifiers());
  }

  private static Collection<?> elementsOf(Object owner) {
    if (owner instanceof Map<?, ?> map) {
      return map.values();
    } else if (owner instanceof Object[] array) {
      return Arrays.asList(array);
    }
    return owner instanceof Collection<?> collection ? collection : List.of();
  }

  private static List<Field> fieldsOf(Object owner) {
    return Arrays.stream(owner.getClass().getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()) && field.trySetAccessible())
        .toList();
  }
}
