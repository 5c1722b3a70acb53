package tessera.fuzz;

import java.util.List;
import tessera.api.BoardSpec;
import tessera.api.Image;
import tessera.api.Judged;
import tessera.app.StateHash;
import tessera.backup.Manifest;
import tessera.base.ServerId;

/**
 * A backup's manifest, and the image that a board is restored from: every input is read as both.
 * Its other records are answers, as routing carries them.
 */
final class BackupTarget implements Target {
  private final Codec<Manifest> manifests = new Codec<>(Manifest::fromBytes, Manifest::toBytes);
  private final Codec<Image> images = new Codec<>(Image::fromBytes, Image::toBytes);

  @Override
  public List<byte[]> seeds() {
    var spec = new BoardSpec("b", "json", 3, "", List.of(new ServerId("a")), "d");
    var judged =
        new Judged(
            1, List.of(new Judged.Client("c", 2, 3)), List.of(new Judged.Tombstone(7, 8, 9, 10)));
    return List.of(
        manifests.write(new Manifest(List.of(new Manifest.Entry(spec, 4, judged, List.of(0, 1))))),
        images.write(new Image(4, StateHash.ZERO, new byte[2], judged)));
  }

  @Override
  public boolean feed(byte[] input) {
    return Codec.feedAll(input, manifests, images);
  }
}
