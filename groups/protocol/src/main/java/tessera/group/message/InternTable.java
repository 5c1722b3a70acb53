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
 * Spells each value out the first time, and gives only its number after that. A writer and a reader
 * each start with an empty one and keep it for one message, whose length therefore bounds it.
 */
final class InternTable<T> {
  private static final int SPELLED_OUT = 0;

  private final Map<T, Integer> written = new HashMap<>();
  private final List<T> read = new ArrayList<>();

  void write(T value, Encoder out, BiConsumer<T, Encoder> spell) {
    Integer number = written.putIfAbsent(value, written.size() + 1);
    if (number == null) {
      spell.accept(value, out.number(SPELLED_OUT));
    } else {
      out.number(number);
    }
  }

  T read(Decoder in, Function<Decoder, T> spelled) {
    int number = in.int31();
    if (number == SPELLED_OUT) {
      read.add(spelled.apply(in));
      return read.get(read.size() - 1);
    }
    if (number > read.size()) {
      throw new MalformedException("value " + number + " was never spelled out");
    }
    return read.get(number - 1);
  }
}
