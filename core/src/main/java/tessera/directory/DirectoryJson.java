package tessera.directory;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import org.jspecify.annotations.Nullable;
import tessera.api.AddressJson;
import tessera.api.NonNullJsonModule;
import tessera.app.BadInputException;
import tessera.app.StateHash;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.base.migration.Mandate;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Serialises the directory's records as JSON. Equal records produce equal bytes. */
final class DirectoryJson {
  private interface AsName {
    @JsonValue
    String name();
  }

  private interface AsNumber {
    @JsonValue
    int number();
  }

  /** A component that an earlier format lacks is left out, so that older data keeps its hash. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private interface WithoutNulls {}

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .addModule(NonNullJsonModule.module())
          .addMixIn(ServerId.class, AsName.class)
          .addMixIn(Address.class, AddressJson.class)
          .addMixIn(GroupId.class, AsNumber.class)
          .addMixIn(Roster.class, WithoutNulls.class)
          .addMixIn(Mandate.class, WithoutNulls.class)
          .changeDefaultVisibility(
              checker -> checker.withIsGetterVisibility(JsonAutoDetect.Visibility.NONE))
          .build();

  private DirectoryJson() {}

  static byte[] write(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  static <T> T read(byte[] json, Class<T> type) {
    try {
      T value = MAPPER.readValue(json, type);
      if (value == null) {
        throw new BadInputException("null is not a " + type.getSimpleName());
      }
      return value;
    } catch (JacksonException e) {
      throw new BadInputException("not a " + type.getSimpleName() + ": " + e.getOriginalMessage());
    }
  }

  static StateHash hash(@Nullable Object value) {
    return value == null ? StateHash.ZERO : hashOfText(write(value));
  }

  static StateHash hashOfText(byte[] json) {
    var hash = Hashing.xxh3_128().hashBytesTo128Bits(json);
    return new StateHash(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }
}
