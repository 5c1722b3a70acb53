package tessera.server.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tessera.api.EditId;
import tessera.api.Request;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.Timestamps;

/** Makes up a value of any record, with something different in each field. */
final class SampleValues {
  private static final int MAX_DEPTH = 12;

  private int next = 1;

  private SampleValues() {}

  /** Empty if a field is of a kind that can't be made up, or the record will not have it. */
  static Optional<Object> of(Class<?> type) throws ReflectiveOperationException {
    try {
      return Optional.of(new SampleValues().make(type, 0));
    } catch (InvocationTargetException | UnsupportedOperationException e) {
      return Optional.empty();
    }
  }

  private Object make(Type type, int depth) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      return collection(generic.getRawType(), generic.getActualTypeArguments(), depth);
    } else if (!(type instanceof Class<?> kind) || depth > MAX_DEPTH) {
      throw new UnsupportedOperationException(type.getTypeName());
    } else if (kind == Timestamps.class) {
      // Its fourth field selects its layout, and so cannot be made up.
      return new Timestamps(1_003, 1_002, 1_001, Timestamps.PRESENT_FORMAT, next++, 400_000);
    } else if (kind.isRecord()) {
      return record(kind, depth);
    } else if (kind.isSealed() && !kind.isEnum()) {
      return make(
          Arrays.stream(kind.getPermittedSubclasses())
              .min(Comparator.comparing(Class::getName))
              .orElseThrow(),
          depth + 1);
    } else {
      return scalar(kind, next++);
    }
  }

  private Object record(Class<?> kind, int depth) throws ReflectiveOperationException {
    RecordComponent[] fields = kind.getRecordComponents();
    var values = new Object[fields.length];
    for (int i = 0; i < fields.length; i++) {
      values[i] = make(fields[i].getGenericType(), depth + 1);
      if (kind == BoardMessage.Edit.class && depth > 0 && fields[i].getName().equals("ifSeq")) {
        values[i] = Request.Part.ANY_SEQ; // The part of a multi-board edit cannot have this guard.
      }
    }
    Constructor<?> constructor =
        kind.getDeclaredConstructor(
            Arrays.stream(fields).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(values);
  }

  private Object collection(Type raw, Type[] of, int depth) throws ReflectiveOperationException {
    Object first = make(of[0], depth + 1);
    if (raw == List.class) {
      return List.of(first, make(of[0], depth + 1));
    } else if (raw == Optional.class) {
      return Optional.of(first);
    } else if (of.length == 2 && ((Class<?>) raw).isAssignableFrom(TreeMap.class)) {
      Map<Object, Object> map = Map.of(first, make(of[1], depth + 1));
      return first instanceof Comparable ? new TreeMap<>(map) : map;
    } else if (((Class<?>) raw).isAssignableFrom(TreeSet.class)) {
      return first instanceof Comparable ? new TreeSet<>(Set.of(first)) : Set.of(first);
    }
    throw new UnsupportedOperationException(raw.getTypeName());
  }

  private static Object scalar(Class<?> kind, int number) {
    if (kind.isEnum()) {
      return kind.getEnumConstants()[number % kind.getEnumConstants().length];
    }
    return switch (kind.getSimpleName()) {
      case "int", "Integer" -> number;
      case "long", "Long" -> 1_000L + number;
      case "boolean", "Boolean" -> number % 2 == 0;
      case "String" -> "s" + number;
      case "byte[]" -> ("[" + number + "]").getBytes(UTF_8);
      case "EditId" -> new EditId("s" + number, "c" + number, number);
      case "OptionalLong" -> OptionalLong.of(number);
      default -> throw new UnsupportedOperationException(kind.getName());
    };
  }
}
