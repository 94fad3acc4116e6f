package org.reachline.model.language.iec.st;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;

/** Algorithms give the values that were recorded from FORTE. The variables start as they did there. */
class ForteValuesTest implements StNames {
    private static final Location START = new Location("x.fbt", 1, 1);

    private final Map<String, Variable> variables = new LinkedHashMap<>();

    ForteValuesTest() {
        for (String name : List.of(
                "sint", "int", "dint", "lint", "usint", "uint", "udint", "ulint", "byte", "word", "dword", "lword")) {
            DataType type = DataType.named(name);
            long greatest = (1L << Math.min(62, type.bits() - (type.signed() ? 1 : 0))) - 1;
            scalars(name, greatest - greatest / 5, type.signed() ? -3 : 6);
        }
        scalars("bool", 1, 0);
        scalars("time", 1500, -40);
        declare("low", "INT", List.of(new Cell.Range(0, 2)), 10);
        declare("high", "INT", List.of(new Cell.Range(1, 4)), 21);
        declare("small", "SINT", List.of(new Cell.Range(-1, 1)), 29);
        declare("wide", "DINT", List.of(new Cell.Range(2, 3)), 42);
    }

    private void scalars(String type, long first, long second) {
        declare(type + 1, type, List.of(), first);
        declare(type + 2, type, List.of(), second);
    }

    /** The elements of an array count up. */
    private void declare(String name, String type, List<Cell.Range> bounds, long initial) {
        Variable variable = Variable.of(name, Cell.Kind.VARIABLE, DataType.named(type), bounds, START);
        for (int offset = 0; offset < variable.cells().size(); offset++) {
            variable.cells().get(offset).initial = new StValue.Known(initial + offset);
        }
        variables.put(StLexer.upper(name), variable);
    }

    @ParameterizedTest
    @CsvFileSource(resources = "/iec61499/forte-values.csv", delimiter = '|')
    void anAlgorithmChangesWhatItChangesOnForte(String text, String changes) {
        assertThat(changesOf(text)).as(text).isEqualTo(changes);
    }

    private String changesOf(String text) {
        Consumer<CellStore> algorithm;
        try {
            algorithm = StStatements.compile(new StLexer(text, START, true), this);
        } catch (ModelException _) {
            return "refused";
        }
        CellStore store = new CellStore(cell -> cell.initial);
        try {
            algorithm.accept(store);
        } catch (RuntimeFault fault) {
            return fault.kind == RuntimeFault.Kind.DIVISION_BY_ZERO ? "division" : fault.toString();
        }
        StringJoiner changes = new StringJoiner(" ");
        variables.values().stream()
                .flatMap(variable -> variable.cells().stream())
                .filter(cell -> !store.look(store.get(cell)).equals(cell.initial))
                .forEach(cell -> changes.add(cell.name + "="
                        + store.number(store.get(cell), cell.name, START)
                                * (cell.type.equals(DataType.TIME) ? 1_000_000 : 1)));
        return changes.toString();
    }

    @Override
    public Optional<Variable> variable(String name) {
        return Optional.ofNullable(variables.get(name));
    }

    @Override
    public Optional<Variable> constant(String name) {
        return Optional.empty();
    }
}
