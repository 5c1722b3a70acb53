package tessera.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * The boards that a listing, a feed or a search is about.
 *
 * @param readable the globs of the client's rights
 */
public record BoardSelection(String glob, BoardSelection.Part part, List<String> readable) {
  public static final BoardSelection ALL = new BoardSelection("*", Part.WHOLE, List.of("*"));

  /** The boards whose name's CRC-32C is {@code index} modulo {@code count}. */
  public record Part(int index, int count) {
    public static final Part WHOLE = new Part(0, 1);
    public static final int MAX_COUNT = 1 << 16;

    public static int hashOf(String board) {
      var hash = new CRC32C();
      hash.update(board.getBytes(UTF_8));
      return (int) hash.getValue();
    }

    public boolean includes(int hash) {
      return Integer.remainderUnsigned(hash, count) == index;
    }

    public boolean isWithin(Part other) {
      return count % other.count == 0 && index % other.count == other.index;
    }

    static Part read(Decoder in) {
      var part = new Part(in.int31(), in.int31());
      if (part.index >= part.count) {
        throw new MalformedException("a part beyond its count");
      }
      return part;
    }

    void write(Encoder out) {
      out.number(index).number(count);
    }
  }

  /** Whether the glob and the part select the board, whatever the rights. */
  public boolean names(String board) {
    return Globs.matches(glob, board) && (part.count == 1 || part.includes(Part.hashOf(board)));
  }

  public boolean includes(String board) {
    return names(board) && Globs.cover(readable, board);
  }

  /** Works like {@link #includes}, for many boards, since a token may have hundreds of rights. */
  public Predicate<String> matcher() {
    Predicate<String> isReadable = new GlobIndex(readable)::anyMatches;
    return board -> names(board) && Globs.cover(isReadable, board);
  }

  /** Returns what all of the selected names begin with. */
  public String prefix() {
    return Globs.prefixOf(glob);
  }

  static BoardSelection read(Decoder in) {
    return new BoardSelection(in.string(), Part.read(in), in.list(Decoder::string));
  }

  void write(Encoder out) {
    part.write(out.string(glob));
    out.list(readable, (right, to) -> to.string(right));
  }
}
