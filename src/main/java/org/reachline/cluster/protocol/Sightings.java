package org.reachline.cluster.protocol;

import java.util.ArrayList;
import java.util.List;
import org.reachline.shard.Sighting;

/**
 * The goals that an attempt has met so far, for a job that must give up before the attempt ends.
 *
 * @param count how many it has met; not all of them may be packed
 */
public record Sightings(int count, Packed packed) {
    private static final int MOST_PLACES = 1 << 18;

    /** Packs the first few, and exits last. */
    public static Sightings of(List<Sighting> all) {
        List<Sighting> kept = new ArrayList<>();
        long places = 0;
        for (Sighting sighting : Sighting.exitsLast(all)) {
            if (places < MOST_PLACES) {
                kept.add(sighting);
                places += 1 + sighting.marking().length;
            }
        }
        return new Sightings(all.size(), Packed.ofValue(kept));
    }

    /** An attempt that starts again from the beginning has met less than the one before it. */
    public Sightings orMore(Sightings other) {
        return other.count > count ? other : this;
    }

    public List<Sighting> unpack() {
        return List.of(packed.unpack(Sighting[].class));
    }
}
