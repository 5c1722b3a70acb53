package tessera.api;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.MalformedException;
import tessera.base.ServerId;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Converts {@link Command}s and {@link Report}s to and from JSON. They are rare, so servers use
 * JSON among themselves as well as with clients.
 */
public final class FleetJson {
  private interface AsName {
    @JsonValue
    String name();
  }

  /** A lane prints as its server. */
  private interface AsServer {
    @JsonValue
    @Override
    String toString();
  }

  /** Adds the report's type for other servers. A client knows the type from its request. */
  private record Tagged(
      @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind") Report report) {}

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .addModule(NonNullJsonModule.module())
          .addMixIn(ServerId.class, AsName.class)
          .addMixIn(Address.class, AddressJson.class)
          .changeDefaultVisibility(
              checker -> checker.withIsGetterVisibility(JsonAutoDetect.Visibility.NONE))
          .build();

  private static final JsonMapper FOR_CLIENTS =
      MAPPER.rebuild().addMixIn(ServerId.class, AsServer.class).build();

  private FleetJson() {}

  public static byte[] forClient(Report report) {
    return FOR_CLIENTS.writeValueAsBytes(
        report instanceof Report.Board board ? board.forClient() : report);
  }

  static byte[] write(Command command) {
    return MAPPER.writeValueAsBytes(command);
  }

  static byte[] write(Report report) {
    return MAPPER.writeValueAsBytes(new Tagged(report));
  }

  static Command readCommand(byte[] json) {
    return read(json, Command.class);
  }

  static Report readReport(byte[] json) {
    return present(read(json, Tagged.class).report());
  }

  private static <T> T present(@Nullable T value) {
    if (value == null) {
      throw new MalformedException("null is neither a command nor a report");
    }
    return value;
  }

  private static <T> T read(byte[] json, Class<T> type) {
    try {
      return present(MAPPER.readValue(json, type));
    } catch (JacksonException e) {
      throw new MalformedException("not a " + type.getSimpleName());
    }
  }
}
