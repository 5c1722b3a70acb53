package tessera.berthplan;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.app.BadInputException;

/**
 * A pull parser for JSON, which accepts only the kind of value that the caller asks for. No object
 * may repeat a name.
 */
sealed interface JsonInput permits PlainInput, JacksonInput {
  /** Reads one whole document, which error messages call {@code root}. */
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

  /**
   * Like {@link #nextField}, but for an object whose names are data rather than keywords.
   *
   * @param previous the object's previous key, or the empty string before the first
   */
  @Nullable Utf8Text nextKey(Utf8Text previous);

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

  /** Reads a string that should be a keyword, such as {@code book}. */
  JsonKeyword word();

  /** Returns the text of the last {@link #word}, for use in an error message. */
  String spelling();

  /** Creates an error about the value that the cursor is at or has just passed. */
  BadInputException error(String message);
}
