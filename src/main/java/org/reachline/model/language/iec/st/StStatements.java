package org.reachline.model.language.iec.st;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.st.StExpressions.Access;

/** Compiles one algorithm in Structured Text. Throws {@link ModelException} at the first fault. Use once. */
public final class StStatements {
    /** How a statement ends. */
    private enum Flow {
        NEXT,
        CONTINUE,
        EXIT,
        RETURN
    }

    private interface Code {
        Flow run(CellStore store);
    }

    private record Branch(Predicate<CellStore> test, Code body) {}

    private final StLexer tokens;
    private final StExpressions expressions;

    private StStatements(StLexer tokens, StNames names) {
        this.tokens = tokens;
        expressions = new StExpressions(tokens, names);
    }

    public static Consumer<CellStore> compile(StLexer tokens, StNames names) {
        if (tokens.accept("ALGORITHM")) {
            var _ = tokens.name();
        }
        Code body = new StStatements(tokens, names).block(() -> tokens.atEnd() || tokens.at("END_ALGORITHM"));
        var _ = tokens.accept("END_ALGORITHM");
        var _ = tokens.accept(";");
        tokens.expectEnd();
        return body::run;
    }

    private Code blockUpTo(String end) {
        Code body = block(() -> tokens.at(end));
        tokens.expect(end);
        return body;
    }

    private Code block(BooleanSupplier atEnd) {
        List<Code> statements = new ArrayList<>();
        while (!atEnd.getAsBoolean()) {
            if (!tokens.accept(";")) {
                statements.add(tokens.nested(this::statement));
            }
        }
        return sequence(statements);
    }

    private static Code sequence(List<Code> statements) {
        return store -> {
            for (Code statement : statements) {
                Flow flow = statement.run(store);
                if (flow != Flow.NEXT) {
                    return flow;
                }
            }
            return Flow.NEXT;
        };
    }

    private Code statement() {
        Location location = tokens.location();
        if (tokens.at("RETURN", "EXIT", "CONTINUE")) {
            Flow flow = Flow.valueOf(tokens.take());
            return _ -> flow;
        } else if (tokens.accept("VAR_TEMP", "VAR")) {
            return declarations();
        } else if (tokens.accept("IF")) {
            return conditional();
        } else if (tokens.accept("CASE")) {
            return selection();
        } else if (tokens.accept("FOR")) {
            return counting(location);
        } else if (tokens.accept("WHILE")) {
            StTerm test = expressions.expression();
            tokens.expect("DO");
            return loop(test::holds, blockUpTo("END_WHILE"), _ -> true, location);
        } else if (tokens.accept("REPEAT")) {
            Code body = blockUpTo("UNTIL");
            StTerm test = expressions.expression();
            tokens.expect("END_REPEAT");
            return loop(_ -> true, body, store -> !test.holds(store), location);
        } else if (tokens.peek(1).equals("(")) {
            throw StExpressions.unsupportedCall(tokens.name(), location);
        } else if (tokens.peek().startsWith("END_") && !tokens.peek(1).equals(":=")) {
            throw tokens.unexpected("a statement");
        }
        Access target = expressions.access();
        tokens.expect(":=");
        return assignment(target, location);
    }

    /** Reads what follows {@code :=}. */
    private Code assignment(Access target, Location location) {
        if (target.isConstant()) {
            throw new ModelException(
                    location, "the constant " + target.variable().name() + " cannot be assigned");
        }
        boolean takesArray = target.isWholeArray() || target.variable().cells().isEmpty();
        List<StTerm> values = new ArrayList<>();
        if (takesArray && expressions.atWholeArray()) {
            Access source = expressions.access();
            source.variable()
                    .cells()
                    .forEach(cell -> values.add(new StTerm(
                            cell.type, store -> source.isConstant() ? cell.initial : store.get(cell), location)));
        } else if (takesArray) {
            values.addAll(expressions.elements());
        } else {
            return assign(target, expressions.expression());
        }
        List<Cell> cells = target.variable().cells();
        return store -> {
            var _ = target.cell().apply(store); // An index may be out of bounds.
            List<StValue> results =
                    values.stream().map(value -> value.code().apply(store)).toList();
            for (int index = 0; index < cells.size(); index++) {
                StValue missing =
                        results.isEmpty() || values.getFirst().type().isTracked() ? StValue.ZERO : results.getFirst();
                store.put(cells.get(index), index < results.size() ? results.get(index) : missing, location);
            }
            return Flow.NEXT;
        };
    }

    private static Code assign(Access target, StTerm written) {
        StTerm value = written.usedAs(target.bit() < 0 ? target.variable().type() : DataType.BOOL);
        return store -> {
            StValue result = value.code().apply(store);
            target.cell()
                    .apply(store)
                    .ifPresent(cell -> store.put(
                            cell,
                            target.bit() < 0
                                    ? result
                                    : withBit(store.look(store.get(cell)), target.bit(), store.look(result)),
                            value.location()));
            return Flow.NEXT;
        };
    }

    private static StValue withBit(StValue word, int bit, StValue truth) {
        if (!(word instanceof StValue.Known(long bits))) {
            return word;
        }
        return truth instanceof StValue.Known(long set)
                ? new StValue.Known(set == 0 ? bits & ~(1L << bit) : bits | 1L << bit)
                : truth;
    }

    private Code declarations() {
        List<Code> starts = new ArrayList<>();
        while (!tokens.accept("END_VAR")) {
            Location location = tokens.location();
            List<String> names = new ArrayList<>();
            do {
                names.add(tokens.name());
            } while (tokens.accept(","));
            tokens.expect(":");
            if (tokens.at("ARRAY")) {
                throw tokens.error("not supported: the temporary array " + names.getFirst());
            }
            DataType type = DataType.named(tokens.name());
            StTerm initial =
                    tokens.accept(":=") ? expressions.expression() : StTerm.constant(type, StValue.ZERO, location);
            tokens.expect(";");
            for (String name : names) {
                Variable variable = Variable.of(name, Cell.Kind.TEMPORARY, type, List.of(), location);
                expressions.temporaries.put(name, variable);
                starts.add(assign(
                        new Access(variable, _ -> variable.cells().stream().findFirst(), false, -1, false), initial));
            }
        }
        return sequence(starts);
    }

    private Code conditional() {
        List<Branch> branches = new ArrayList<>();
        do {
            StTerm test = expressions.expression();
            tokens.expect("THEN");
            branches.add(new Branch(test::holds, block(() -> tokens.at("ELSIF", "ELSE", "END_IF"))));
        } while (tokens.accept("ELSIF"));
        return firstOf(branches, "END_IF");
    }

    private Code selection() {
        StTerm selector = expressions.expression();
        tokens.expect("OF");
        List<Branch> branches = new ArrayList<>();
        while (!tokens.at("ELSE", "END_CASE")) {
            List<StTerm> labels = new ArrayList<>();
            do {
                Location location = tokens.location();
                StTerm least = expressions.expression();
                StTerm greatest = tokens.accept("..") ? expressions.expression() : least;
                labels.add(StOperators.binary(
                        "AND",
                        StOperators.binary(">=", selector, least, location),
                        StOperators.binary("<=", selector, greatest, location),
                        location));
            } while (tokens.accept(","));
            tokens.expect(":");
            branches.add(new Branch(
                    store -> labels.stream().anyMatch(label -> label.holds(store)),
                    block(() -> tokens.at("ELSE", "END_CASE") || atLabel())));
        }
        return firstOf(branches, "END_CASE");
    }

    private boolean atLabel() {
        return StLiterals.isLiteral(tokens.peek())
                || tokens.at("-")
                || List.of(":", ",", "..").contains(tokens.peek(1));
    }

    /** Reads any ELSE, and the end. */
    private Code firstOf(List<Branch> branches, String end) {
        var _ = tokens.accept("ELSE");
        Code otherwise = blockUpTo(end);
        return store -> {
            for (Branch branch : branches) {
                if (branch.test().test(store)) {
                    return branch.body().run(store);
                }
            }
            return otherwise.run(store);
        };
    }

    private Code counting(Location location) {
        Access counter = expressions.access();
        tokens.expect(":=");
        Code start = assignment(counter, location);
        tokens.expect("TO");
        List<Code> steps = new ArrayList<>();
        StTerm last = fixed(expressions.expression(), steps);
        StTerm step = tokens.accept("BY")
                ? fixed(expressions.expression(), steps)
                : StTerm.constant(DataType.ANY_INT, StValue.ONE, location);
        tokens.expect("DO");
        StTerm value = StExpressions.read(counter, location);
        StTerm rises =
                StOperators.binary(">", step, StTerm.constant(DataType.ANY_INT, StValue.ZERO, location), location);
        StTerm upTo = StOperators.binary("<=", value, last, location);
        StTerm downTo = StOperators.binary(">=", value, last, location);
        Code advance = assign(counter, StOperators.binary("+", value, step, location));
        steps.add(start);
        steps.add(loop(
                store -> (rises.holds(store) ? upTo : downTo).holds(store),
                blockUpTo("END_FOR"),
                store -> advance.run(store) == Flow.NEXT,
                location));
        return sequence(steps);
    }

    /** Adds a step that works a term out, and returns a term that keeps that value. */
    private static StTerm fixed(StTerm term, List<Code> steps) {
        return term.keptBy(step -> steps.add(store -> {
            step.accept(store);
            return Flow.NEXT;
        }));
    }

    /** It goes on while the tests before and after the body hold. */
    private static Code loop(Predicate<CellStore> before, Code body, Predicate<CellStore> after, Location location) {
        return store -> {
            while (before.test(store)) {
                store.spend(location);
                Flow flow = body.run(store);
                if (flow == Flow.RETURN) {
                    return flow;
                }
                if (flow == Flow.EXIT || !after.test(store)) {
                    break;
                }
            }
            return Flow.NEXT;
        };
    }
}
