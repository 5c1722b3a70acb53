package tessera.fuzz;

import java.util.List;
import tessera.api.BoardSpec;
import tessera.api.DedupWatermarks;
import tessera.api.RestoreImage;
import tessera.app.StateHash;
import tessera.backup.BackupManifest;
import tessera.base.ServerId;

/**
 * Fuzzes a backup's manifest and the image that a board is restored from. Every input is decoded as
 * both. A backup's other records are routing answers, which are fuzzed with routing.
 */
final class BackupTarget implements Target {
  private final Codec<BackupManifest> manifests =
      new Codec<>(BackupManifest::fromBytes, BackupManifest::toBytes);
  private final Codec<RestoreImage> images =
      new Codec<>(RestoreImage::fromBytes, RestoreImage::toBytes);

  @Override
  public List<byte[]> seeds() {
    var spec = new BoardSpec("b", "json", 3, "", List.of(new ServerId("a")), "d");
    var judged =
        new DedupWatermarks(
            1,
            List.of(new DedupWatermarks.Client("c", 2, 3)),
            List.of(new DedupWatermarks.Tombstone(7, 8, 9, 10)));
    return List.of(
        manifests.write(
            new BackupManifest(List.of(new BackupManifest.Entry(spec, 4, judged, List.of(0, 1))))),
        images.write(new RestoreImage(4, StateHash.ZERO, new byte[2], judged)));
  }

  @Override
  public boolean feed(byte[] input) {
    return Codec.feedAll(input, manifests, images);
  }
}
