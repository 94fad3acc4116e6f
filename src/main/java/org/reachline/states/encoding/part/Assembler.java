package org.reachline.states.encoding.part;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.reachline.model.Switch;
import org.reachline.semantics.step.Nets;

/**
 * Fits the pieces of all configurations together, so that each switch carries whole parts into parts that hold all
 * their states. It cuts finer where it must. For one use by one thread.
 */
final class Assembler {
    private final Nets nets;
    private final List<List<Piece>> pieces;
    private final Map<Integer, List<KeptPartTransfer>> handovers = new TreeMap<>();

    /** Takes the pieces of each configuration. */
    Assembler(Nets nets, List<List<Piece>> pieces) {
        this.nets = nets;
        this.pieces = pieces.stream().<List<Piece>>map(ArrayList::new).toList();
    }

    /** Returns nothing if a piece would have to be cut finer than it can be. */
    Optional<Assembly> assemble() {
        while (true) {
            Optional<Piece> misfit = pairKeptParts().or(this::closeAll);
            if (misfit.isEmpty()) {
                return Optional.of(finish());
            }
            if (misfit.get().finer().isEmpty()) {
                return Optional.empty();
            }
            for (List<Piece> own : pieces) {
                if (own.remove(misfit.get())) {
                    own.addAll(misfit.get().finer());
                }
            }
        }
    }

    /** Makes the handovers, or returns a piece that is cut more coarsely than its counterpart. */
    private Optional<Piece> pairKeptParts() {
        for (int index = 0; index < nets.task().model().switches().size(); index++) {
            Switch declaration = nets.switchAt(index);
            if (declaration.target() != Switch.OUTSIDE) {
                List<KeptPartTransfer> paired = new ArrayList<>();
                Optional<Piece> misfit = pair(declaration, paired);
                if (misfit.isPresent()) {
                    return misfit;
                }
                handovers.put(index, paired);
            }
        }
        return Optional.empty();
    }

    private Optional<Piece> pair(Switch declaration, List<KeptPartTransfer> paired) {
        Map<Integer, Integer> origins = new HashMap<>();
        declaration.kept().forEach(place -> origins.put(place.target(), place.source()));
        for (Piece target : pieces.get(declaration.target())) {
            List<Integer> kept = target.part().places().stream()
                    .filter(origins::containsKey)
                    .map(origins::get)
                    .toList();
            if (!kept.isEmpty()) {
                Piece source = pieces.get(declaration.source()).stream()
                        .filter(piece -> piece.part().places().contains(kept.getFirst()))
                        .findFirst()
                        .orElseThrow();
                List<Integer> offered = source.part().places();
                if (kept.size() < target.part().places().size() || !offered.containsAll(kept)) {
                    return Optional.of(target);
                }
                if (offered.size() > kept.size()) {
                    return Optional.of(source);
                }
                paired.add(new KeptPartTransfer(
                        source.part(),
                        target.part(),
                        kept.stream().mapToInt(offered::indexOf).toArray()));
            }
        }
        return Optional.empty();
    }

    /** Carries states across switches until no part gains one, or returns a piece that grows too large. */
    private Optional<Piece> closeAll() {
        List<Piece> all = pieces.stream().flatMap(List::stream).toList();
        do {
            for (Piece piece : all) {
                if (!piece.part().close(Part.MAX_STATES)) {
                    return Optional.of(piece);
                }
            }
            handovers.values().forEach(paired -> paired.forEach(KeptPartTransfer::catchUp));
        } while (!all.stream().allMatch(piece -> piece.part().isClosed()));
        return Optional.empty();
    }

    private Assembly finish() {
        List<List<GrowingPart>> parts = pieces.stream()
                .map(own -> own.stream().map(Piece::part).toList())
                .toList();
        Map<Integer, List<Assembly.Kept>> kept = new HashMap<>();
        handovers.forEach((index, paired) -> kept.put(
                index,
                paired.stream()
                        .map(handover -> new Assembly.Kept(
                                parts.get(nets.switchAt(index).source()).indexOf(handover.source()),
                                parts.get(nets.switchAt(index).target()).indexOf(handover.target()),
                                handover.table()))
                        .toList()));
        return new Assembly(
                parts.stream()
                        .map(own -> own.stream().map(GrowingPart::finish).toList())
                        .toList(),
                kept);
    }
}
