package org.reachline.model.language.iec.st;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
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

    /** The counters of the FOR loops around the present statement. */
    private final List<Variable> counters = new ArrayList<>();

    private int loops;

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

    private Code bodyUpTo(String end) {
        loops++;
        Code body = blockUpTo(end);
        loops--;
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
                store.count(1);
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
            if (flow != Flow.RETURN && loops == 0) {
                throw new ModelException(location, flow + " is outside a loop");
            }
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
            StTerm test = expressions.truth();
            tokens.expect("DO");
            return loop(test::holds, bodyUpTo("END_WHILE"), _ -> true, location);
        } else if (tokens.accept("REPEAT")) {
            Code body = bodyUpTo("UNTIL");
            StTerm test = expressions.truth();
            tokens.expect("END_REPEAT");
            return loop(_ -> true, body, store -> !test.holds(store), location);
        } else if (tokens.peek(1).equals("(")) {
            throw StExpressions.unsupportedCall(tokens.name(), location);
        } else if (tokens.peek().startsWith("END_") && !tokens.peek(1).equals(":=")) {
            throw tokens.unexpected("a statement");
        }
        Access target = target();
        boolean takesArray = target.isWholeArray() || target.variable().cells().isEmpty();
        if (target.isWholeArray() || (takesArray && expressions.atWholeArray())) {
            return copy(target, location);
        }
        // What a pin of a type such as ANY holds is only known when the block runs, so 4diac lets it be assigned.
        boolean unchecked = target.variable().declared().isGeneric() || expressions.atGenericVariable();
        StOperand value = expressions.expression();
        StTerm term = unchecked ? value.as(target.type()) : value.assignedTo(target.type());
        return assign(target, target.variable().declared().isGeneric() ? uncut(term, target) : term);
    }

    /** A variable of a type such as ANY takes the type of its value, so a number never wraps around in it. */
    private static StTerm uncut(StTerm term, Access target) {
        DataType type = target.type();
        if (!type.isTracked() || type.accepts(term.type())) {
            return term;
        }
        StValue unfit = new StValue.Untracked("a number that does not fit the %s that %s has by its wiring"
                .formatted(type.name(), target.variable().name()));
        return new StTerm(
                term.type(),
                store -> {
                    StValue value = term.look(store);
                    return type.fit(value).equals(value) ? value : unfit;
                },
                term.location(),
                term.flow());
    }

    /** Reads what is assigned, and the {@code :=}. */
    private Access target() {
        Location location = tokens.location();
        Access target = expressions.access();
        tokens.expect(":=");
        Variable variable = target.variable();
        if (target.isConstant()) {
            throw new ModelException(location, "the constant " + variable.name() + " cannot be assigned");
        }
        if (counters.contains(variable) && !variable.cells().isEmpty()) {
            throw new ModelException(
                    location,
                    "the counter " + variable.name() + " cannot be assigned within its FOR loop; EXIT leaves a loop");
        }
        return target;
    }

    /** Reads the array that is assigned to another. */
    private Code copy(Access target, Location location) {
        if (!StLexer.isName(tokens.peek())) {
            throw tokens.unexpected("the name of an array");
        }
        Access source = expressions.access();
        if (!source.isWholeArray() && !source.type().isOpaque()) {
            throw new ModelException(
                    location,
                    "expected an array of " + target.type().name() + " for "
                            + target.variable().name());
        }
        var _ = StTerm.constant(source.type(), source.type().untracked(), location)
                .require(target.type());
        source.variable().flowsInto(target.variable());
        return store -> {
            // An index may be out of bounds.
            var _ = target.cell().apply(store);
            var _ = source.cell().apply(store);
            store.copy(source.variable(), cell -> source.valueOf(cell, store), target.variable(), location);
            return Flow.NEXT;
        };
    }

    private static Code assign(Access target, StTerm value) {
        value.flow().into(target.variable().flow(), value.type(), target.type());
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
            StTerm initial = tokens.accept(":=")
                    ? expressions.expression().assignedTo(type)
                    : StTerm.constant(type, StValue.ZERO, location);
            tokens.expect(";");
            for (String name : names) {
                Variable variable = Variable.of(name, Cell.Kind.TEMPORARY, type, List.of(), location);
                if (expressions.temporaries.put(name, variable) != null) {
                    throw new ModelException(location, "the variable " + name + " is declared twice");
                }
                starts.add(assign(
                        new Access(variable, _ -> variable.cells().stream().findFirst(), false, -1, false), initial));
            }
        }
        return sequence(starts);
    }

    private Code conditional() {
        List<Branch> branches = new ArrayList<>();
        do {
            StTerm test = expressions.truth();
            tokens.expect("THEN");
            branches.add(new Branch(test::holds, block(() -> tokens.at("ELSIF", "ELSE", "END_IF"))));
        } while (tokens.accept("ELSIF"));
        return firstOf(branches, "END_IF");
    }

    private Code selection() {
        StOperand written = expressions.expression();
        StTerm selector = written.as(DataType.ANY);
        tokens.expect("OF");
        List<Branch> branches = new ArrayList<>();
        while (!tokens.at("ELSE", "END_CASE")) {
            List<StTerm> labels = new ArrayList<>();
            do {
                Location location = tokens.location();
                StTerm least = expressions.expression().as(written.declared());
                StTerm greatest = tokens.accept("..") ? expressions.expression().as(written.declared()) : least;
                labels.add(StArithmetic.binary(
                        "AND",
                        StArithmetic.binary(">=", selector, least, location),
                        StArithmetic.binary("<=", selector, greatest, location),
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
        Access counter = target();
        DataType type = counter.type();
        if (counter.isWholeArray() || !type.mayBeIn(DataType.ANY_INT)) {
            throw new ModelException(
                    location, "the counter " + counter.variable().name() + " is no integer");
        }
        StTerm from = expressions.expression().assignedTo(type);
        tokens.expect("TO");
        StTerm to = expressions.expression().assignedTo(type).takenAs(type);
        StTerm by = tokens.accept("BY")
                ? expressions.expression().as(type).require(DataType.ANY_INT)
                : StTerm.constant(type, StValue.ONE, location);
        tokens.expect("DO");
        from.flow().into(counter.variable().flow(), from.type(), type);
        counters.add(counter.variable());
        Code body = bodyUpTo("END_FOR");
        counters.removeLast();
        return store -> {
            ToLongFunction<StValue> number = value -> store.number(value, "a FOR loop", location);
            long step = number.applyAsLong(by.code().apply(store));
            long last = withRoomFor(step, number.applyAsLong(to.code().apply(store)), type);
            long first = number.applyAsLong(type.fit(from.look(store)));
            Cell cell = counter.cell().apply(store).orElseThrow();
            store.put(cell, new StValue.Known(first), location);
            LongSupplier count = () -> number.applyAsLong(store.get(cell));
            return loop(
                            _ -> step > 0 ? count.getAsLong() <= last : count.getAsLong() >= last,
                            body,
                            _ -> {
                                store.put(cell, new StValue.Known(count.getAsLong() + step), location);
                                return true;
                            },
                            location)
                    .run(store);
        };
    }

    /** FORTE leaves out the turns of a FOR loop after which its counter would wrap around. */
    private static long withRoomFor(long step, long last, DataType type) {
        if (step != 0
                && type.fit((step > 0 ? ~type.least() : type.least()) - step) instanceof StValue.Known(long limit)) {
            return step > 0 ? Math.min(last, limit) : Math.max(last, limit);
        }
        return last;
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
