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

  private static final int HEADER_BYTES = 8;
  private static final int LEVEL = 1;

  private @Nullable ZstdCompressCtx compressor;
  private @Nullable ZstdDecompressCtx decompressor;
  private byte[] scratch = new byte[0];

  /** Appends a block to {@code out}. Each part of its content is compressed by itself. */
  void encode(List<Encoder> parts, int place, Encoder out) {
    if (compressor == null) {
      compressor = new ZstdCompressCtx().setLevel(LEVEL);
    }
    int contentBytes = parts.stream().mapToInt(Encoder::size).sum();
    int room = contentBytes + contentBytes / 128 + 128 * parts.size();
    if (scratch.length < HEADER_BYTES + room) {
      scratch = new byte[HEADER_BYTES + room + room / 4];
    }
    int length = HEADER_BYTES;
    for (Encoder part : parts) {
      length +=
          compressor.compressByteArray(
              scratch, length, scratch.length - length, part.buffer(), 0, part.size());
    }
    var header = ByteBuffer.wrap(scratch).putInt(Integer.BYTES, contentBytes);
    header.putInt(0, checksumOf(scratch, length, place));
    out.raw(scratch, 0, length);
  }

  /** Returns a block's content, or throws a {@link MalformedException} if it is damaged. */
  byte[] decode(byte[] block, int place) {
    if (!isSound(block, place)) {
      throw new MalformedException("a block fails its checksum");
    }
    int length = ByteBuffer.wrap(block).getInt(Integer.BYTES);
    if (length < 0 || length > MAX_BYTES) {
      throw new MalformedException("a block is too large");
    }
    if (decompressor == null) {
      decompressor = new ZstdDecompressCtx();
    }
    try {
      byte[] content = new byte[length];
      decompressor.decompressByteArray(
          content, 0, length, block, HEADER_BYTES, block.length - HEADER_BYTES);
      return content;
    } catch (ZstdException e) {
      throw new MalformedException("a block cannot be decompressed: " + e.getMessage());
    }
  }

  static boolean isSound(byte[] block, int place) {
    return block.length >= HEADER_BYTES
        && ByteBuffer.wrap(block).getInt() == checksumOf(block, block.length, place);
  }

  /** Frees the library's memory, which the garbage collector does not. The codec stays usable. */
  void release() {
    if (compressor != null) {
      compressor.close();
      compressor = null;
      scratch = new byte[0];
    }
    if (decompressor != null) {
      decompressor.close();
      decompressor = null;
    }
  }

  private static int checksumOf(byte[] block, int length, int place) {
    var crc = new CRC32C();
    crc.update(block, Integer.BYTES, length - Integer.BYTES);
    return (int) crc.getValue() ^ place;
  }
}
