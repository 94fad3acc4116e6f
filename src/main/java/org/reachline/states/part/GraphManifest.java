package org.reachline.states.part;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Model;

/**
 * Lists the parts that together hold each reachable state of a task or a model once. Configurations without states are left out.
 *
 * @param owners how many owners the states had, at least one
 */
public record GraphManifest(List<Section> sections, int owners) {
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
    public static GraphManifest of(Model model, List<PartName> parts, int owners) {
        Map<Integer, List<PartName>> byConfiguration = parts.stream()
                .collect(Collectors.groupingBy(PartName::configuration, TreeMap::new, Collectors.toList()));
        return new GraphManifest(
                byConfiguration.entrySet().stream()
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
                        .toList(),
                owners);
    }

    /** Returns it with other indexes. {@code places} gives the new ones of a configuration's places, by the old ones of both. */
    public GraphManifest renumbered(IntUnaryOperator configurations, IntFunction<int[]> places) {
        return new GraphManifest(
                sections.stream()
                        .map(section -> {
                            int[] indexes = places.apply(section.configuration());
                            return new Section(
                                    configurations.applyAsInt(section.configuration()),
                                    Arrays.stream(section.places())
                                            .map(place -> indexes[place])
                                            .toArray(),
                                    section.parts());
                        })
                        .toList(),
                owners);
    }

    public long states() {
        return sections.stream().mapToLong(Section::states).reduce(0, Math::addExact);
    }

    /** Whether its sets are zones, which can be loaded but not numbered. */
    public boolean ofZones() {
        return parts().stream().anyMatch(PartName::ofZones);
    }

    public List<PartName> parts() {
        return sections.stream().flatMap(section -> section.parts().stream()).toList();
    }

    /** Deals the parts out in turn, and returns those that one of some takers gets. */
    public List<Section> share(int taker, int takers) {
        List<Section> shared = new ArrayList<>();
        int index = 0;
        for (Section section : sections) {
            List<PartName> own = new ArrayList<>();
            for (PartName part : section.parts()) {
                if (index++ % takers == taker) {
                    own.add(part);
                }
            }
            shared.add(new Section(section.configuration(), section.places(), own));
        }
        return shared;
    }
}
