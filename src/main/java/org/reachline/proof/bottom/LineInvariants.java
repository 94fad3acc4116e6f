package org.reachline.proof.bottom;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Transition.Test;

/**
 * What holds in all modes of a line for as long as none of some required events has been lost: the {@link Pairs}, and the equations that each whole
 * step keeps. Not thread-safe.
 */
final class LineInvariants {
    /** These three are by mode. The steps have all the invariants. */
    final List<KnownMode> modes;

    final List<StepClauses> steps;
    final List<List<Int2LongMap>> equations;

    private final FlatLine line;
    private final Literals literals;
    private final SolverMeter meter;

    /** @param modes whose pairs are still empty */
    LineInvariants(FlatLine line, List<KnownMode> modes, SolverMeter meter) {
        this.line = line;
        this.modes = modes;
        this.meter = meter;
        literals = modes.getFirst().pairs().literals;
        meter.keep((long) modes.size() * literals.size() * literals.size() / Byte.SIZE);
        findPairs();
        steps = modes.stream().map(mode -> new StepClauses(mode, meter)).toList();
        equations = PlaceInvariants.of(
                modes.stream().map(KnownMode::net).toList(),
                steps.stream().map(StepClauses::effects).toList(),
                line.switches(),
                this::whereOpen,
                meter);
        for (int mode = 0; mode < modes.size(); mode++) {
            new InvariantClauses(steps.get(mode).solver, steps.get(mode).before, literals)
                    .add(equations.get(mode), limits(mode));
        }
    }

    /** Returns the most tokens of each place of a mode. */
    int[] limits(int mode) {
        return PlaceInvariants.limits(equations.get(mode), modes.get(mode).limits());
    }

    private void findPairs() {
        List<PairSteps> closers =
                modes.stream().map(mode -> new PairSteps(mode, meter)).toList();
        BitSet first = declared(line.initial(), new BitSet());
        modes.get(line.initial()).pairs().add(first, first);
        long[] seen = new long[modes.size()];
        for (boolean growing = true; growing; ) {
            growing = false;
            for (int mode = 0; mode < modes.size(); mode++) {
                if (seen[mode] != modes.get(mode).pairs().count()) {
                    growing = true;
                    closers.get(mode).close();
                    seen[mode] = modes.get(mode).pairs().count();
                    int source = mode;
                    line.switches().stream()
                            .filter(change -> change.source() == source)
                            .forEach(this::addPairsAfter);
                }
            }
        }
    }

    /** Returns the literals of a mode's declared marking, but for some places. */
    private BitSet declared(int mode, BitSet kept) {
        List<Integer> tokens = line.modes().get(mode).tokens();
        BitSet holding = new BitSet();
        IntStream.range(0, tokens.size())
                .filter(place -> !kept.get(place))
                .forEach(place -> literals.addTo(holding, place, test -> test.holdsWith(tokens.get(place))));
        return holding;
    }

    private void addPairsAfter(FlatSwitch change) {
        meter.spend(10L * literals.size());
        Pairs source = modes.get(change.source()).pairs();
        Pairs target = modes.get(change.target()).pairs();
        BitSet open = source.where(change.guard(), source.single);
        if (open.isEmpty()) {
            return;
        }
        BitSet kept = new BitSet();
        open.stream()
                .filter(literal -> change.kept().get(literals.test(literal).place()))
                .forEach(kept::set);
        BitSet restarted = declared(change.target(), change.kept());
        target.add(restarted, restarted);
        kept.stream().forEach(literal -> {
            BitSet partners = (BitSet) source.partnersOf(literal).clone();
            partners.and(kept);
            partners.or(restarted);
            target.add(literal, partners);
        });
    }

    /** Returns an equation for each place whose tokens the pairs tell wherever a switch is open. */
    private List<Int2LongMap> whereOpen(FlatSwitch change) {
        Pairs source = modes.get(change.source()).pairs();
        BitSet open = source.where(change.guard(), source.single);
        List<Int2LongMap> known = new ArrayList<>();
        for (int place = 0; place < modes.getFirst().net().places; place++) {
            int limit = modes.get(change.source()).limits()[place];
            if (!open.get(literals.of(new Test(place, 1, true)))) {
                known.add(AffineSpace.having(place, 0));
            } else if (limit > 0
                    && limit != PlaceInvariants.UNBOUNDED
                    && !open.get(literals.of(new Test(place, limit, false)))) {
                known.add(AffineSpace.having(place, limit));
            }
        }

        return known;
    }
}
