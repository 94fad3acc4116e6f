package org.reachline.proof.line;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;

/**
 * Finds the waiting positions inside composite stations, such as a loading stand or an infeed belt. One holds a part while the rest of its station
 * works on another, and an interface with one clock cannot follow both. So it becomes a station, as if it had been declared beside that one. Any
 * such choice is sound.
 */
final class Stands {
    private final Configuration net;

    private Stands(Configuration net) {
        this.net = net;
    }

    /** Some of a net's places and transitions. */
    private record Piece(BitSet places, BitSet transitions) {
        static Piece of(StationFinder.Contents contents) {
            Piece piece = new Piece(new BitSet(), new BitSet());
            contents.places().forEach(piece.places::set);
            contents.transitions().forEach(piece.transitions::set);
            return piece;
        }
    }

    /** Returns their paths, given the stations of each mode. */
    static Set<String> in(Model model, List<List<Instance>> stations) {
        Set<String> paths = new HashSet<>();
        Set<String> seen = new HashSet<>();
        for (int mode = 0; mode < stations.size(); mode++) {
            Stands finder = new Stands(model.configurations().get(mode));
            stations.get(mode).stream()
                    .filter(station -> StationFinder.Contents.of(station).isComposite() && seen.add(station.path()))
                    .flatMap(station -> finder.standsOf(station).stream())
                    .forEach(stand -> paths.add(stand.path()));
        }
        return paths;
    }

    /** A stand exchanges events with other stations, and so does the rest of its own. In that it deals with just one instance, by events too. */
    private List<Instance> standsOf(Instance station) {
        Piece outside = Piece.of(StationFinder.Contents.of(station));
        outside.transitions.flip(0, net.transitions().size());
        List<Piece> pieces = station.children().stream()
                .map(child -> Piece.of(StationFinder.Contents.of(child)))
                .toList();
        List<Integer> ports = IntStream.range(0, pieces.size())
                .filter(child -> exchangeEvents(pieces.get(child), outside))
                .boxed()
                .toList();
        return ports.stream()
                .filter(child -> ports.size() > 1 && hangsOnOne(pieces.get(child), pieces))
                .map(station.children()::get)
                .toList();
    }

    private boolean hangsOnOne(Piece stand, List<Piece> all) {
        List<Piece> linked = all.stream()
                .filter(other -> !other.equals(stand))
                .filter(other -> exchangeEvents(stand, other) || reads(stand, other) || reads(other, stand))
                .toList();
        return linked.size() == 1 && exchangeEvents(stand, linked.getFirst());
    }

    private boolean exchangeEvents(Piece one, Piece other) {
        return drives(one, other) || drives(other, one);
    }

    private boolean drives(Piece sender, Piece receiver) {
        return transitionsOf(receiver)
                .flatMap(transition -> transition.triggers().stream())
                .flatMap(List::stream)
                .anyMatch(sender.transitions::get);
    }

    private boolean reads(Piece reader, Piece read) {
        return transitionsOf(reader)
                .flatMap(transition -> transition.guard().stream())
                .flatMapToInt(TokenCondition::places)
                .anyMatch(read.places::get);
    }

    private Stream<Transition> transitionsOf(Piece piece) {
        return piece.transitions.stream().mapToObj(net.transitions()::get);
    }
}
