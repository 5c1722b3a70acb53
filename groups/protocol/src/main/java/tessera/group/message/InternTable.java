package tessera.group.message;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * Compresses repeated values within one message: a value is written in full the first time, and as
 * a number after that. The writer and the reader each start with an empty table and keep it for one
 * message, so the length of the message bounds the table.
 */
final class InternTable<T> {
  private static final int LITERAL = 0;

  private final Map<T, Integer> written = new HashMap<>();
  private final List<T> read = new ArrayList<>();

  void write(T value, Encoder out, BiConsumer<T, Encoder> writer) {
    Integer number = written.putIfAbsent(value, written.size() + 1);
    if (number == null) {
      writer.accept(value, out.number(LITERAL));
    } else {
      out.number(number);
    }
  }

  T read(Decoder in, Function<Decoder, T> reader) {
    int number = in.int31();
    if (number == LITERAL) {
      read.add(reader.apply(in));
      return read.get(read.size() - 1);
    }
    if (number > read.size()) {
      throw new MalformedException("value " + number + " was never spelled out");
    }
    return read.get(number - 1);
  }
}
