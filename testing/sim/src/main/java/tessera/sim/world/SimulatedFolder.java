package tessera.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import tessera.log.LogSettings;
import tessera.runtime.Front;

/**
 * A server's data folder, which has a disk for each lane and records how many lanes there are. It
 * may have another disk for the front log.
 */
public final class SimulatedFolder {
  /** What all lanes durably held at one moment. */
  public record Image(List<SimulatedDisk.Image> lanes, Optional<SimulatedDisk.Image> front) {}

  private final World world;
  private final LogSettings log;

  /** Includes the empty disks of lanes that the server had before a wipe. */
  private final List<SimulatedDisk> disks = new ArrayList<>();

  private final Optional<SimulatedDisk> front;
  private int lanes;

  SimulatedFolder(World world, LogSettings log, int lanes) {
    this.world = world;
    this.log = log;
    this.front = world.hasFrontLogs() ? Optional.of(newDisk()) : Optional.empty();
    growTo(lanes);
  }

  private SimulatedDisk newDisk() {
    return new SimulatedDisk(world.newRandom(), world::after, log);
  }

  /** Gives the lanes of a new process their front log. */
  void openFront(IntFunction<Consumer<Runnable>> inboxes) {
    front.ifPresent(
        files -> {
          var shared = files.newFrontLog(log, world.newRandom(), world::nanos);
          for (int lane = 0; lane < lanes; lane++) {
            disk(lane).use(shared.addLane(inboxes.apply(lane)));
          }
        });
  }

  /** No later start reads what the front log had before. */
  void onFrontOpen() {
    front.ifPresent(SimulatedDisk::forgetDamage);
  }

  public Optional<SimulatedDisk> front() {
    return front;
  }

  /** Returns whether a fault has changed anything that this lane's next start reads. */
  boolean isDamaged(int lane) {
    return disk(lane).isDamaged() || front.filter(SimulatedDisk::isDamaged).isPresent();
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

  /** Returns those of the lanes, and then that of the front log. */
  public List<SimulatedDisk> disks() {
    return Stream.concat(disks.stream(), front.stream()).toList();
  }

  public boolean isDamaged() {
    return disks().stream().anyMatch(SimulatedDisk::isDamaged);
  }

  public Image image() {
    return new Image(
        disks.stream().limit(lanes).map(SimulatedDisk::image).toList(),
        front.map(SimulatedDisk::image));
  }

  /** Adds empty lanes, which the next process runs. Only a wipe takes lanes away. */
  public void growTo(int count) {
    lanes = Math.max(lanes, count);
    while (disks.size() < lanes) {
      SimulatedDisk disk = newDisk();
      front.map(Front::closed).ifPresent(disk::use);
      disks.add(disk);
    }
  }

  void wipe(int count) {
    disks().forEach(SimulatedDisk::wipe);
    lanes = 0;
    growTo(count);
  }

  /** A lane that was added after the image is left empty. */
  void restore(Image image) {
    wipe(Math.max(lanes, image.lanes().size()));
    front.ifPresent(files -> image.front().ifPresent(files::restore));
    for (int lane = 0; lane < image.lanes().size(); lane++) {
      disk(lane).restore(image.lanes().get(lane));
    }
  }
}
