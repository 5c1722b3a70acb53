package tessera.link;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * What every hello says about its sender's cluster, beside the id.
 *
 * @param founded when the cluster was founded, in seconds, or zero if the sender does not know
 * @param isRecovered whether its directory has taken a new id after a loss
 * @param isFenced whether the sender refuses clients, because another directory may serve them
 */
public record ClusterFacts(long founded, boolean isRecovered, boolean isFenced) {
  static final ClusterFacts NONE = new ClusterFacts(0, false, false);

  static ClusterFacts read(Decoder in) {
    return new ClusterFacts(in.number(), in.flag(), in.flag());
  }

  void write(Encoder out) {
    out.number(founded).flag(isRecovered).flag(isFenced);
  }
}
