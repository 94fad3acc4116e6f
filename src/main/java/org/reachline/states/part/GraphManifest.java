package org.reachline.states.part;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Model;

/** Lists the parts that together hold each reachable state of a task or a model once. Configurations without states are left out. */
public record GraphManifest(List<Section> sections) {
    /**
     * The parts of one configuration. They were written for some task, whose indexes need not be the manifest's.
     *
     * @param places for each place of the parts, the manifest's index of it
     */
    @SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
    public record Section(int configuration, int[] places, List<PartName> parts) {
        public long states() {
            return parts.stream().mapToLong(PartName::states).reduce(0, Math::addExact);
        }
    }

    /** Returns the manifest of the parts of a task, in that task's indexes. */
    public static GraphManifest of(Model model, List<PartName> parts) {
        Map<Integer, List<PartName>> byConfiguration = parts.stream()
                .collect(Collectors.groupingBy(PartName::configuration, TreeMap::new, Collectors.toList()));
        return new GraphManifest(byConfiguration.entrySet().stream()
                .map(own -> new Section(
                        own.getKey(),
                        IntStream.range(
                                        0,
                                        model.configurations()
                                                .get(own.getKey())
                                                .places()
                                                .size())
                                .toArray(),
                        own.getValue()))
                .toList());
    }

    /** Returns it with other indexes. {@code places} gives the new ones of a configuration's places, by the old ones of both. */
    public GraphManifest renumbered(IntUnaryOperator configurations, IntFunction<int[]> places) {
        return new GraphManifest(sections.stream()
                .map(section -> {
                    int[] indexes = places.apply(section.configuration());
                    return new Section(
                            configurations.applyAsInt(section.configuration()),
                            Arrays.stream(section.places())
                                    .map(place -> indexes[place])
                                    .toArray(),
                            section.parts());
                })
                .toList());
    }

    public long states() {
        return sections.stream().mapToLong(Section::states).reduce(0, Math::addExact);
    }

    public List<PartName> parts() {
        return sections.stream().flatMap(section -> section.parts().stream()).toList();
    }
}
