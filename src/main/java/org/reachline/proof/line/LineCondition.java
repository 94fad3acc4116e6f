package org.reachline.proof.line;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.reachline.model.Formula;
import org.reachline.proof.cover.Logic;

/** A formula over a line's places, cut into its largest parts that each read one station. */
public sealed interface LineCondition {
    /** A formula that reads some stations: one, unless it is a single comparison. */
    record Part(BitSet stations, Formula formula) implements LineCondition {}

    record Junction(boolean needsAll, List<LineCondition> operands) implements LineCondition {}

    static LineCondition constant(boolean value) {
        return new Junction(value, List.of());
    }

    /** Takes a formula in which no comparison is constant. */
    static LineCondition of(Formula formula, IntUnaryOperator stationOfPlace) {
        return switch (formula) {
            case Formula.Not(Formula operand) -> of(operand, stationOfPlace).negated();
            case Formula.And(List<Formula> operands) -> join(true, operands, stationOfPlace);
            case Formula.Or(List<Formula> operands) -> join(false, operands, stationOfPlace);
            case Formula.Comparison(Formula.Sum left, Formula.Relation _, Formula.Sum right) -> {
                BitSet stations = new BitSet();
                left.places().forEach(place -> stations.set(stationOfPlace.applyAsInt(place)));
                right.places().forEach(place -> stations.set(stationOfPlace.applyAsInt(place)));
                yield new Part(stations, formula);
            }
        };
    }

    private static LineCondition join(boolean needsAll, List<Formula> formulas, IntUnaryOperator stationOfPlace) {
        Map<BitSet, List<Formula>> byStation = new LinkedHashMap<>();
        List<LineCondition> operands = new ArrayList<>();
        for (Formula formula : formulas) {
            LineCondition operand = of(formula, stationOfPlace);
            if (operand instanceof Part(BitSet stations, Formula own) && stations.cardinality() == 1) {
                byStation.computeIfAbsent(stations, _ -> new ArrayList<>()).add(own);
            } else {
                operands.add(operand);
            }
        }
        byStation.forEach((station, own) -> operands.add(new Part(station, Logic.join(needsAll, own))));
        return operands.size() == 1 ? operands.getFirst() : new Junction(needsAll, List.copyOf(operands));
    }

    default LineCondition negated() {
        return switch (this) {
            case Part(BitSet stations, Formula formula) -> new Part(stations, Logic.not(formula));
            case Junction(boolean needsAll, List<LineCondition> operands) ->
                new Junction(
                        !needsAll, operands.stream().map(LineCondition::negated).toList());
        };
    }

    default void forEachPart(Consumer<Part> action) {
        switch (this) {
            case Part part -> action.accept(part);
            case Junction junction -> junction.operands().forEach(operand -> operand.forEachPart(action));
        }
    }

    /** Returns a new set of the stations that it reads. */
    default BitSet readStations() {
        BitSet read = new BitSet();
        forEachPart(part -> read.or(part.stations()));
        return read;
    }

    /** Returns a formula that implies it, and that reads only some stations. */
    default Formula surelyBy(IntPredicate known) {
        return switch (this) {
            case Part part -> part.stations().stream().allMatch(known) ? part.formula() : Logic.FALSE;
            case Junction(boolean needsAll, List<LineCondition> operands) ->
                Logic.join(
                        needsAll,
                        operands.stream()
                                .map(operand -> operand.surelyBy(known))
                                .toList());
        };
    }

    default Formula whole() {
        return switch (this) {
            case Part part -> part.formula();
            case Junction(boolean needsAll, List<LineCondition> operands) ->
                Logic.join(needsAll, operands.stream().map(LineCondition::whole).toList());
        };
    }
}
