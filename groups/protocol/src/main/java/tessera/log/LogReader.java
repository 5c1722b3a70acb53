package tessera.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.runtime.Disk;

/**
 * Reads payloads by their frame locations, from the disk or from batches that are not yet synced.
 */
final class LogReader {
  private static final Logger LOG = LoggerFactory.getLogger(LogReader.class);

  /** Reading past a page of other ledgers' frames is cheaper than another disk request. */
  private static final int MAX_GAP_BYTES = 4 << 10;

  private static final int MAX_SPAN_BYTES = 256 << 10;

  /**
   * A range of one segment that is read in one request, and the number of frames wanted from it.
   */
  private static final class Span {
    final long start;
    final boolean synced;
    long end;
    int frames;
    byte[] bytes = LedgerOperation.NO_PAYLOAD;

    Span(long start, boolean synced) {
      this.start = start;
      this.synced = synced;
    }

    int length() {
      return (int) (end - start);
    }
  }

  private final Disk disk;
  private final SegmentAllocator segments;
  private final GroupCommitWriter writer;
  private final Checksum checksum;
  private final Counter failures;

  /** The callbacks of reads that needed no disk access. They run at the end of the turn. */
  private final ArrayDeque<Runnable> finished = new ArrayDeque<>();

  LogReader(
      Disk disk, SegmentAllocator segments, GroupCommitWriter writer, long salt, Metrics metrics) {
    this.disk = disk;
    this.segments = segments;
    this.writer = writer;
    this.checksum = new Checksum(salt);
    this.failures =
        metrics.counter("log_read_failures_total", "Reads that met a bad checksum while running.");
  }

  /** Reads the payloads asynchronously. The result ends before the first damaged one. */
  void read(List<long[]> wanted, Consumer<List<byte[]>> done) {
    var read = new Read(wanted);
    for (Span span : read.onDisk) {
      disk.read(
          LogOffset.segment(span.start),
          LogOffset.offset(span.start),
          span.length(),
          bytes -> {
            span.bytes = bytes;
            if (++read.arrived == read.onDisk.size()) {
              done.accept(read.payloads());
            }
          });
    }
    if (read.onDisk.isEmpty()) {
      finished.add(() -> done.accept(read.payloads()));
    }
  }

  /** Returns the size of the frames, and of the gaps between them that are read as well. */
  long bytesToRead(List<long[]> wanted) {
    long bytes = 0;
    long end = 0;
    for (long[] places : wanted) {
      for (long place : places) {
        long position = FrameLocation.position(place, segments.oldest());
        long gap = position - end;
        bytes +=
            FrameLocation.length(place) + (bytes > 0 && gap > 0 && gap <= MAX_GAP_BYTES ? gap : 0);
        end = position + FrameLocation.length(place);
      }
    }
    return bytes;
  }

  /** Reads synchronously. The result ends before the first damaged payload. */
  List<byte[]> readWhatIsSound(List<long[]> wanted) {
    var read = new Read(wanted);
    for (Span span : read.onDisk) {
      span.bytes =
          disk.readNow(LogOffset.segment(span.start), LogOffset.offset(span.start), span.length());
    }
    return read.payloads();
  }

  List<byte[]> readNow(List<long[]> wanted) {
    List<byte[]> payloads = readWhatIsSound(wanted);
    if (payloads.size() < wanted.size()) {
      throw new UnreadableLogException("the disk gave different bytes for the same record twice");
    }
    return payloads;
  }

  /** Returns whether this frame, and so every later one, can be read without the disk. */
  boolean isInMemory(long place) {
    return !writer.isSynced(FrameLocation.position(place, segments.oldest()));
  }

  boolean wantsFlush() {
    return !finished.isEmpty();
  }

  void flush() {
    for (int left = finished.size(); left > 0; left--) {
      finished.remove().run();
    }
  }

  private void onFailure(long position) {
    failures.increment();
    if (Long.bitCount(failures.value()) == 1) {
      LOG.error(
          "The log is damaged in segment {} at offset {} ({} failed reads so far)",
          LogOffset.segment(position),
          LogOffset.offset(position),
          failures.value());
    }
  }

  /**
   * One read request. It resolves its positions at the start, so later changes do not affect it.
   */
  private final class Read {
    final List<long[]> wanted;
    final long oldestSegment = segments.oldest();
    final ArrayDeque<Span> spans = new ArrayDeque<>();
    final List<Span> onDisk = new ArrayList<>();
    int arrived;

    Read(List<long[]> wanted) {
      this.wanted = wanted;
      for (long[] places : wanted) {
        for (long place : places) {
          cover(FrameLocation.position(place, oldestSegment), FrameLocation.length(place));
        }
      }
    }

    private void cover(long position, int length) {
      boolean synced = writer.isSynced(position);
      Span span = spans.peekLast();
      if (span == null
          || !synced
          || position < span.end
          || position - span.end > MAX_GAP_BYTES
          || span.length() > MAX_SPAN_BYTES) {
        span = new Span(position, synced);
        spans.add(span);
        if (span.synced) {
          onDisk.add(span);
        } else {
          span.bytes = writer.copyUnsynced(position, length);
        }
      }
      span.end = position + length;
      span.frames++;
    }

    List<byte[]> payloads() {
      var payloads = new ArrayList<byte[]>(wanted.size());
      for (long[] places : wanted) {
        byte[] payload = new byte[FrameLocation.payloadBytes(places)];
        int filled = 0;
        for (long place : places) {
          Span span = spans.element();
          if (--span.frames == 0) {
            spans.remove();
          }
          long position = FrameLocation.position(place, oldestSegment);
          var frame = new LogFrame(span.bytes, (int) (position - span.start));
          if (!frame.isSound(checksum, position, span.length())
              || frame.length() != FrameLocation.length(place)
              || frame.kind().standsForDamage()) {
            onFailure(position);
            return payloads;
          }
          frame.copyPayload(payload, filled);
          filled += frame.payloadBytes();
        }
        payloads.add(payload);
      }
      return payloads;
    }
  }
}
