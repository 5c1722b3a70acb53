package tessera.archive;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * Compresses and checks the blocks that a pack consists of. A block is a CRC-32C, the length of its
 * content, and that content as Zstandard frames. The checksum also covers the block's place, so a
 * block that the disk has put elsewhere counts as damaged.
 */
final class BlockCodec {
  /** No block is larger, whether compressed or not. */
  static final int MAX_BYTES = 64 << 20;

  static final int LEVEL = 1;

  /** This level takes two fifths of the time, and two fifths more room. */
  static final int QUICK_LEVEL = -5;

  private static final int HEADER_BYTES = 8;
  private static final int MAX_KEPT_BYTES = 1 << 20;

  /** Reads a block's content, which is valid only during the call. */
  interface Parser<T> {
    T parse(byte[] content, int length);
  }

  private @Nullable ZstdCompressCtx compressor;
  private @Nullable ZstdDecompressCtx decompressor;

  /**
   * Has a block's content and then its stored form. The library pins the arrays that it works on,
   * and a new array that is pinned makes a garbage collection slower.
   */
  private byte[] scratch = new byte[0];

  /** Appends a block to {@code out}. Each part of its content is compressed by itself. */
  void encode(List<Encoder> parts, int level, int place, Encoder out) {
    if (compressor == null) {
      compressor = new ZstdCompressCtx();
    }
    compressor.setLevel(level);
    int contentBytes = parts.stream().mapToInt(Encoder::size).sum();
    makeRoom(2 * contentBytes + contentBytes / 128 + 128 * parts.size() + HEADER_BYTES);
    int end = contentBytes + HEADER_BYTES;
    for (Encoder part : parts) {
      System.arraycopy(part.buffer(), 0, scratch, 0, part.size());
      end +=
          compressor.compressByteArray(scratch, end, scratch.length - end, scratch, 0, part.size());
    }
    var header = ByteBuffer.wrap(scratch).putInt(contentBytes + Integer.BYTES, contentBytes);
    header.putInt(contentBytes, checksumOf(scratch, contentBytes, end, place));
    out.raw(scratch, contentBytes, end - contentBytes);
  }

  /** Appends a sound block to {@code out} as it is, with the checksum for its new place. */
  static void move(byte[] block, int place, Encoder out) {
    ByteBuffer.wrap(block).putInt(0, checksumOf(block, 0, block.length, place));
    out.raw(block, 0, block.length);
  }

  private void makeRoom(int bytes) {
    if (scratch.length < bytes) {
      scratch = new byte[bytes + bytes / 4];
    }
  }

  /** Parses a block's content, or throws a {@link MalformedException} if it is damaged. */
  <T> T decode(byte[] block, int place, Parser<T> parser) {
    if (!isSound(block, place)) {
      throw new MalformedException("a block fails its checksum");
    }
    int length = contentBytesOf(block);
    if (length < 0 || length > MAX_BYTES) {
      throw new MalformedException("a block is too large");
    }
    if (decompressor == null) {
      decompressor = new ZstdDecompressCtx();
    }
    makeRoom(length + block.length);
    System.arraycopy(block, 0, scratch, length, block.length);
    try {
      int read =
          decompressor.decompressByteArray(
              scratch, 0, length, scratch, length + HEADER_BYTES, block.length - HEADER_BYTES);
      return parser.parse(scratch, read);
    } catch (ZstdException e) {
      throw new MalformedException("a block cannot be decompressed: " + e.getMessage());
    }
  }

  static int contentBytesOf(byte[] block) {
    return ByteBuffer.wrap(block).getInt(Integer.BYTES);
  }

  static boolean isSound(byte[] block, int place) {
    return block.length >= HEADER_BYTES
        && ByteBuffer.wrap(block).getInt() == checksumOf(block, 0, block.length, place);
  }

  /** Frees the library's memory, which the garbage collector does not. The codec stays usable. */
  void release() {
    if (compressor != null) {
      compressor.close();
      compressor = null;
    }
    if (scratch.length > MAX_KEPT_BYTES) {
      scratch = new byte[0];
    }
    if (decompressor != null) {
      decompressor.close();
      decompressor = null;
    }
  }

  private static int checksumOf(byte[] bytes, int block, int end, int place) {
    var crc = new CRC32C();
    crc.update(bytes, block + Integer.BYTES, end - block - Integer.BYTES);
    return (int) crc.getValue() ^ place;
  }
}
