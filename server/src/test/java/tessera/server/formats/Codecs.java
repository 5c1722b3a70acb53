package tessera.server.formats;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.net.URL;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.board.machine.BoardMessage;
import tessera.node.Lane;

/** Finds the core's formats by itself, so that a new one cannot be forgotten. */
final class Codecs {
  private static final List<String> FIELDS =
      List.of("number", "fixed64", "flag", "choice", "bytes", "string", "list");

  private final List<JavaClass> classes;

  Codecs() {
    JavaClasses core =
        new ClassFileImporter()
            .importUrls(List.of(locationOf(Encoder.class), locationOf(Lane.class)));
    classes = core.stream().sorted(Comparator.comparing(JavaClass::getName)).toList();
  }

  private static URL locationOf(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation();
  }

  List<Sample> samples() throws ReflectiveOperationException {
    var samples = new ArrayList<Sample>();
    for (JavaClass each : classes) {
      Class<?> type = each.reflect();
      Optional<byte[]> bytes = type.isRecord() ? encodeSpecimenOf(type) : Optional.empty();
      if (bytes.isPresent()) {
        samples.add(Sample.of(type.getName(), bytes.get()));
      } else if (type.isRecord() && isKeptAsJson(type)) {
        samples.add(Sample.of(type.getName(), jsonNamesOf(type)));
      } else if (type.isEnum() && (isReadByOrdinal(each) || isKeptAsJson(type))) {
        samples.add(Sample.of(type.getName(), Arrays.toString(type.getEnumConstants())));
      } else if (!fieldsWrittenBy(each).isEmpty() && type != Encoder.class) {
        samples.add(Sample.of(type.getName(), fieldsWrittenBy(each)));
      }
    }
    return samples;
  }

  private Optional<byte[]> encodeSpecimenOf(Class<?> type) throws ReflectiveOperationException {
    Optional<Method> writer = writerOf(type);
    Optional<Object> specimen = writer.isEmpty() ? Optional.empty() : SampleValues.of(type);
    if (specimen.isEmpty()) {
      return Optional.empty();
    }
    Method method = writer.get();
    method.setAccessible(true);
    var out = new Encoder();
    try {
      switch (method.getParameterCount()) {
        case 0 ->
            out.bytes(
                specimen.get() instanceof BoardMessage message
                    ? message.toBytes(Formats.DISK.newest())
                    : (byte[]) method.invoke(specimen.get()));
        case 1 -> method.invoke(specimen.get(), out);
        default -> method.invoke(null, specimen.get(), out);
      }
    } catch (InvocationTargetException e) {
      return Optional.empty();
    }
    return Optional.of(out.toBytes());
  }

  /** The outermost: a codec for its whole family, which also writes its tag, or else its own. */
  private Optional<Method> writerOf(Class<?> type) {
    Stream<Method> codecs =
        classes.stream()
            .flatMap(each -> Arrays.stream(each.reflect().getDeclaredMethods()))
            .filter(method -> Modifier.isStatic(method.getModifiers()))
            .filter(method -> method.getName().equals("write") && method.getParameterCount() == 2)
            .filter(method -> method.getParameterTypes()[0].isAssignableFrom(type))
            .filter(method -> method.getParameterTypes()[1] == Encoder.class);
    Stream<Method> own =
        Stream.concat(Arrays.stream(type.getMethods()), Arrays.stream(type.getDeclaredMethods()))
            .filter(Codecs::encodesItself)
            .sorted(Comparator.comparing(Method::getParameterCount));
    return Stream.concat(codecs, own).findFirst();
  }

  private static boolean encodesItself(Method method) {
    return switch (method.getName()) {
      case "toBytes", "toDatagram" -> method.getParameterCount() == 0;
      case "write" -> List.of(method.getParameterTypes()).equals(List.of(Encoder.class));
      default -> false;
    };
  }

  private static boolean isKeptAsJson(Class<?> type) {
    return type.getPackageName().equals("tessera.directory") && !type.getName().endsWith("Rules");
  }

  private static String jsonNamesOf(Class<?> type) {
    return type.getSimpleName()
        + Arrays.stream(type.getRecordComponents()).map(RecordComponent::getName).toList();
  }

  /** A decoder looks such a constant up in {@code values()}. */
  private static boolean isReadByOrdinal(JavaClass type) {
    return type.getMethod("values").getCallsOfSelf().stream()
        .map(call -> call.getOriginOwner())
        .filter(caller -> !caller.isAnonymousClass())
        .flatMap(caller -> caller.getMethodCallsFromSelf().stream())
        .anyMatch(call -> call.getName().equals("choice"));
  }

  /** Where no specimen can be made, the kinds of field that it writes stand in for its bytes. */
  private static String fieldsWrittenBy(JavaClass type) {
    return type.getMethodCallsFromSelf().stream()
        .filter(
            call ->
                call.getTargetOwner().isEquivalentTo(Encoder.class)
                    ? FIELDS.contains(call.getName())
                    : call.getTargetOwner().isEquivalentTo(ByteBuffer.class)
                        && call.getName().startsWith("put"))
        .sorted(
            Comparator.<JavaCodeUnitAccess<?>>comparingInt(call -> call.getLineNumber())
                .thenComparing(call -> call.getName()))
        .map(call -> call.getName())
        .collect(Collectors.joining(" "));
  }
}
