package tessera.berthplan;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.app.BadInputException;

/** A cursor over JSON that takes only what it is asked for. No object may repeat a name. */
sealed interface JsonInput permits PlainInput, JacksonInput {
  /** Reads one whole document, which messages call {@code root}. */
  static <T> T read(byte[] json, String root, Function<JsonInput, T> reader) {
    try {
      return PlainInput.read(json, reader);
    } catch (BadInputException notPlain) {
      return JacksonInput.read(json, root, reader);
    }
  }

  void beginObject();

  /** Moves to the next field's value and returns its name, or null at the end of the object. */
  @Nullable JsonKeyword nextField();

  /** The same, for an object whose names are data. */
  @Nullable Utf8Text nextKey();

  <T> List<T> list(Function<JsonInput, T> item);

  long integer();

  Utf8Text text(int maxBytes);

  default Utf8Text name() {
    Utf8Text name = text(Limits.MAX_NAME_BYTES);
    if (name.length() == 0) {
      throw error("must not be empty");
    }
    return name;
  }

  /** A name that ought to be one of the language's own, such as {@code book}. */
  JsonKeyword word();

  /** How the last {@link #word} was spelt, for a complaint about it. */
  String spelling();

  /** Blames the value that the cursor is at, or has just passed. */
  BadInputException error(String complaint);
}
