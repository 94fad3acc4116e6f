package org.reachline.check;

import com.google.common.base.Splitter;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Place;
import org.reachline.model.Transition;

/** Tells places that were renamed from places that were reordered or replaced. In doubt, they were not renamed. */
final class PlaceRenaming {
    private static final Splitter PATH = Splitter.on('.');

    private PlaceRenaming() {}

    /**
     * Whether each position holds the same place in both nets. No old name may have moved. One new word may come with
     * edits that do not touch its places. Several may have been swapped, so the nets must then be alike throughout.
     */
    static boolean keepsPositions(Configuration before, Configuration after) {
        if (before.places().size() != after.places().size()) {
            return false;
        }
        Set<String> names = after.places().stream().map(Place::name).collect(Collectors.toSet());
        Set<List<String>> renamedWords = new HashSet<>();
        BitSet renamed = new BitSet();
        for (int index = 0; index < before.places().size(); index++) {
            String was = before.places().get(index).name();
            String is = after.places().get(index).name();
            if (!was.equals(is)) {
                if (names.contains(was)) {
                    return false;
                }
                renamed.set(index);
                renamedWords.addAll(differences(PATH.splitToList(was), PATH.splitToList(is)));
            }
        }
        if (renamedWords.size() > 1) {
            renamed.set(0, before.places().size());
        }
        return surroundings(before, renamed).equals(surroundings(after, renamed));
    }

    private static List<List<String>> differences(List<String> was, List<String> is) {
        return was.size() != is.size()
                ? List.of(was, is)
                : IntStream.range(0, was.size())
                        .filter(word -> !was.get(word).equals(is.get(word)))
                        .mapToObj(word -> List.of(was.get(word), is.get(word)))
                        .toList();
    }

    /** Returns the tokens of some places and the transitions that change them, without names. */
    private static List<List<?>> surroundings(Configuration net, BitSet places) {
        return List.of(
                places.stream().mapToObj(net.places()::get).map(Place::tokens).toList(),
                net.transitions().stream()
                        .filter(transition -> transition.touchedPlaces().anyMatch(places::get))
                        .map(PlaceRenaming::shape)
                        .toList());
    }

    private static List<Object> shape(Transition it) {
        return List.of(it.takes(), it.puts(), it.guard(), it.triggers(), it.needsAllTriggers(), it.anytime());
    }
}
