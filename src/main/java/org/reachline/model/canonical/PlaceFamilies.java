package org.reachline.model.canonical;

import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.ordering.DisjointSets;

/** Numbers the <i>families</i> of a model's places: those that switches keep as one another. Not thread-safe. */
public final class PlaceFamilies {
    /** For each configuration, the number of its first place among those of all. */
    private final int[] firstPlaces;

    private final DisjointSets kept;

    public PlaceFamilies(Model model) {
        List<Configuration> nets = model.configurations();
        firstPlaces = new int[nets.size() + 1];
        for (int index = 0; index < nets.size(); index++) {
            firstPlaces[index + 1] =
                    firstPlaces[index] + nets.get(index).places().size();
        }
        kept = new DisjointSets(limit());
        for (Switch change : model.switches()) {
            change.kept()
                    .forEach(place -> kept.join(
                            firstPlaces[change.source()] + place.source(),
                            firstPlaces[change.target()] + place.target()));
        }
    }

    /** Returns the number of all places, below which the numbers of the families lie. */
    public int limit() {
        return firstPlaces[firstPlaces.length - 1];
    }

    public IntStream all() {
        return IntStream.range(0, limit()).filter(place -> kept.leastWith(place) == place);
    }

    public int of(int configuration, int place) {
        return kept.leastWith(firstPlaces[configuration] + place);
    }
}
