package tessera.sim.scale;

import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;
import tessera.directory.Directory;
import tessera.node.Lane;

/**
 * Measures the heap that one node retains by walking its object graph. Sizes assume 12-byte headers
 * and 4-byte references, regardless of the JVM that runs the simulation.
 */
final class HeapFootprint {
  private static final int HEADER_BYTES = 12;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int REFERENCE_BYTES = 4;

  private record Shape(long bytes, List<Long> referenceOffsets) {}

  private static final ClassValue<Shape> SHAPES =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          return shapeOf(type);
        }
      };

  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private final ArrayDeque<Object> unvisited = new ArrayDeque<>();
  private final List<Directory> directories = new ArrayList<>();
  private final long ownBytes;

  HeapFootprint(Lane node) {
    ownBytes = walk(node);
  }

  /** Returns the node's bytes, excluding its copies of the directory. */
  long ownBytes() {
    return ownBytes;
  }

  /** Returns whether the node keeps the whole directory. */
  boolean isKeeper() {
    return directories.stream().anyMatch(Directory::isWhole);
  }

  /** Returns the bytes of the node's mirror, and of its directory replica if it has one. */
  long directoryBytes() {
    return List.copyOf(directories).stream().mapToLong(this::walk).sum();
  }

  private long walk(Object root) {
    long bytes = 0;
    seen.add(root);
    unvisited.add(root);
    while (!unvisited.isEmpty()) {
      bytes += (visit(unvisited.removeLast()) + 7) & -8;
    }
    return bytes;
  }

  private long visit(Object object) {
    Class<?> type = object.getClass();
    if (type.isArray()) {
      if (object instanceof Object[] elements) {
        for (Object element : elements) {
          reach(element);
        }
      }
      return ARRAY_HEADER_BYTES + (long) Array.getLength(object) * bytesOf(type.componentType());
    }
    Shape shape = SHAPES.get(type);
    shape.referenceOffsets.forEach(offset -> reach(UnsafeApi.getReference(object, offset)));
    return shape.bytes;
  }

  private void reach(@Nullable Object object) {
    if (object == null || isOutside(object) || !seen.add(object)) {
      return;
    }
    if (object instanceof Directory directory) {
      directories.add(directory);
    } else {
      unvisited.add(object);
    }
  }

  /**
   * Returns whether the walk stops here: at simulator objects, and JVM objects that reach
   * everything.
   */
  private static boolean isOutside(Object object) {
    return object instanceof Class
        || object instanceof ClassLoader
        || object instanceof Thread
        || object instanceof Reference
        || object instanceof java.security.Provider
        || object.getClass().getName().startsWith("tessera.sim.");
  }

  private static Shape shapeOf(Class<?> type) {
    long bytes = HEADER_BYTES;
    var offsets = new ArrayList<Long>();
    for (Class<?> level = type; level != null; level = level.getSuperclass()) {
      for (Field field : level.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          bytes += bytesOf(field.getType());
          if (!field.getType().isPrimitive()) {
            offsets.add(UnsafeApi.objectFieldOffset(field));
          }
        }
      }
    }
    return new Shape(bytes, offsets);
  }

  private static int bytesOf(Class<?> type) {
    return switch (type.getName()) {
      case "boolean", "byte" -> Byte.BYTES;
      case "char", "short" -> Short.BYTES;
      case "int", "float" -> Integer.BYTES;
      case "long", "double" -> Long.BYTES;
      default -> REFERENCE_BYTES;
    };
  }
}
