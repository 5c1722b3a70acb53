package tessera.link;

import tessera.base.ClusterId;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * What every hello says about its sender's cluster, beside the id.
 *
 * @param founded when the cluster was founded, in seconds, or zero if the sender does not know
 * @param isFenced whether the sender refuses clients, because another directory may serve them
 * @param ancestry the id with its ancestors, which an empty server must learn together with it
 */
public record ClusterFacts(long founded, boolean isFenced, ClusterId ancestry) {
  static final ClusterFacts NONE = new ClusterFacts(0, false, ClusterId.NONE);

  static ClusterFacts read(Decoder in) {
    return new ClusterFacts(in.number(), in.flag(), ClusterId.read(in));
  }

  void write(Encoder out) {
    ancestry.write(out.number(founded).flag(isFenced));
  }

  /** Whether the cluster's directory has taken a new id after a loss. */
  public boolean isRecovered() {
    return ancestry.generation() > 0;
  }
}
