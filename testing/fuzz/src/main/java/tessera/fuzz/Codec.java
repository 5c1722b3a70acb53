package tessera.fuzz;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * A binary format. Any input must either decode to a value or be reported as malformed, and a
 * decoded value must survive a round trip through the encoder.
 */
public record Codec<T>(Function<byte[], T> reader, Function<T, byte[]> writer) {
  public static <T> Codec<T> of(Function<Decoder, T> reader, BiConsumer<T, Encoder> writer) {
    return new Codec<>(
        bytes -> reader.apply(new Decoder(bytes)),
        value -> {
          var out = new Encoder();
          writer.accept(value, out);
          return out.toBytes();
        });
  }

  /** Decodes one input in several formats, and returns whether any of them accepted it. */
  public static boolean feedAll(byte[] input, Codec<?>... codecs) {
    boolean taken = false;
    for (Codec<?> codec : codecs) {
      taken |= codec.feed(input);
    }
    return taken;
  }

  public byte[] write(T value) {
    return writer.apply(value);
  }

  public boolean feed(byte[] input) {
    T value;
    try {
      value = reader.apply(input);
    } catch (MalformedException e) {
      return false;
    }
    checkRoundTrip(value);
    return true;
  }

  public void checkRoundTrip(T value) {
    byte[] written = write(value);
    Target.check(
        Arrays.equals(written, write(reader.apply(written))), "what is written is read back alike");
  }
}
