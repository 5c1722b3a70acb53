package tessera.sim.world;

import java.util.ArrayList;
import java.util.List;
import tessera.log.LogSettings;

/** A server's data folder, which has a disk for each lane and records how many lanes there are. */
public final class SimulatedFolder {
  /** What all lanes durably held at one moment. */
  public record Image(List<SimulatedDisk.Image> lanes) {}

  private final World world;
  private final LogSettings log;

  /** Includes the empty disks of lanes that the server had before a wipe. */
  private final List<SimulatedDisk> disks = new ArrayList<>();

  private int lanes;

  SimulatedFolder(World world, LogSettings log, int lanes) {
    this.world = world;
    this.log = log;
    growTo(lanes);
  }

  public int lanes() {
    return lanes;
  }

  /** The most lanes that the folder has ever had. */
  public int mostLanes() {
    return disks.size();
  }

  public boolean hasShrunk() {
    return lanes < mostLanes();
  }

  public SimulatedDisk disk(int lane) {
    return disks.get(lane);
  }

  public List<SimulatedDisk> disks() {
    return List.copyOf(disks);
  }

  public boolean isDamaged() {
    return disks.stream().anyMatch(SimulatedDisk::isDamaged);
  }

  public Image image() {
    return new Image(disks.stream().limit(lanes).map(SimulatedDisk::image).toList());
  }

  /** Adds empty lanes, which the next process runs. Only a wipe takes lanes away. */
  public void growTo(int count) {
    lanes = Math.max(lanes, count);
    while (disks.size() < lanes) {
      disks.add(new SimulatedDisk(world.newRandom(), world::after, log));
    }
  }

  void wipe(int count) {
    disks.forEach(SimulatedDisk::wipe);
    lanes = 0;
    growTo(count);
  }

  /** A lane that was added after the image is left empty. */
  void restore(Image image) {
    wipe(Math.max(lanes, image.lanes().size()));
    for (int lane = 0; lane < image.lanes().size(); lane++) {
      disk(lane).restore(image.lanes().get(lane));
    }
  }
}
