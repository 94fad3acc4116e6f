package org.reachline.model.language.iec.st;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;

/** Compiles the expressions of one piece of Structured Text. Throws {@link ModelException} at the first fault. Not thread-safe. */
public final class StExpressions {
    /** From the loosest binding to the tightest. */
    private static final List<List<String>> LEVELS = List.of(
            List.of("OR"),
            List.of("XOR"),
            List.of("AND", "&"),
            List.of("=", "<>"),
            List.of("<", ">", "<=", ">="),
            List.of("+", "-"),
            List.of("*", "/", "MOD"),
            List.of("**"));

    /** Compiled code recurses once for each. */
    private static final int MOST_OPERATORS = 1_000;

    /** The variables that the text declares itself. */
    final Map<String, Variable> temporaries = new HashMap<>();

    private final StLexer tokens;
    private final StNames names;
    private int operators;

    /**
     * A scalar that can be read or assigned, or else a whole array.
     *
     * @param cell finds the cell, or gives none if the scalar is not tracked
     * @param bit the one bit of it that is meant, or -1
     */
    record Access(
            Variable variable,
            Function<CellStore, Optional<Cell>> cell,
            boolean isWholeArray,
            int bit,
            boolean isConstant) {
        DataType type() {
            return bit < 0 ? variable.type() : DataType.BOOL;
        }

        StValue valueOf(Cell part, CellStore store) {
            return isConstant ? part.initial : store.get(part);
        }
    }

    public StExpressions(StLexer tokens, StNames names) {
        this.tokens = tokens;
        this.names = names;
    }

    /** Reads the whole text as the condition of an ECC transition: {@code EVENT[guard]}, or any expression of events and variables. */
    public StTerm condition() {
        Location location = tokens.location();
        int length = tokens.peek(1).equals(".") ? 3 : 1;
        Optional<Cell> event = names.event(length == 1 ? tokens.peek() : tokens.peek() + "." + tokens.peek(2));
        boolean bracketed =
                tokens.at("[") || (event.isPresent() && tokens.peek(length).equals("["));
        StTerm condition;
        if (event.isPresent()
                && (bracketed
                        || tokens.peek(length).isEmpty()
                        || names.variable(tokens.peek()).isEmpty()
                        || LEVELS.get(2).contains(tokens.peek(length)))) {
            // An event and a variable may share a name. The one that leads is the event.
            for (int count = 0; count < length; count++) {
                var _ = tokens.take();
            }
            StTerm occurs = new StTerm(DataType.BOOL, store -> store.get(event.get()), location);
            if (bracketed) {
                condition = StArithmetic.binary("AND", occurs, bracketedGuard(), location);
            } else if (!namesFurtherEvent() && tokens.accept("&")) {
                // 4diac takes all that follows for the guard, even an OR.
                condition = StArithmetic.binary("AND", occurs, truth(), location);
            } else {
                condition = continued(occurs);
            }
        } else {
            condition = bracketed ? bracketedGuard() : truth();
        }
        tokens.expectEnd();
        return condition;
    }

    private boolean namesFurtherEvent() {
        for (int ahead = 0; !tokens.peek(ahead).isEmpty(); ahead++) {
            String name = tokens.peek(ahead);
            String whole = tokens.peek(ahead + 1).equals(".") ? name + "." + tokens.peek(ahead + 2) : name;
            if (names.event(whole).isPresent() && names.variable(whole).isEmpty()) {
                return true;
            }
            ahead += whole.equals(name) ? 0 : 2;
        }
        return false;
    }

    private StTerm bracketedGuard() {
        tokens.expect("[");
        StTerm guard = tokens.at("]") ? StTerm.constant(DataType.BOOL, StValue.ONE, tokens.location()) : truth();
        tokens.expect("]");
        return guard;
    }

    private StTerm continued(StTerm first) {
        // The guard of an event is only looked at when that comes.
        Location location = tokens.location();
        StOperand operand = StOperand.of(
                tokens.accept("AND", "&")
                        ? StArithmetic.binary("AND", first, level(2).assignedTo(DataType.BOOL), location)
                        : first,
                false);
        for (int level = LEVELS.size() - 1; level >= 0; level--) {
            operand = chain(operand, level);
        }
        return operand.assignedTo(DataType.BOOL);
    }

    /** Whether the text is a list, as the initial value of an array is. */
    public boolean atList() {
        return tokens.at("[");
    }

    /** Reads the whole text as an initial value: an expression, or a list such as {@code [1, 3(0), 2(4, 5)]}. */
    public List<StOperand> initialValue() {
        List<StOperand> elements = tokens.accept("[") ? elementsUpTo("]") : List.of(expression());
        tokens.expectEnd();
        return elements;
    }

    private List<StOperand> elementsUpTo(String end) {
        List<StOperand> elements = new ArrayList<>();
        do {
            if (end.equals("]")
                    && tokens.peek().matches("\\d{1,4}")
                    && tokens.peek(1).equals("(")) {
                int count = Integer.parseInt(tokens.take());
                tokens.expect("(");
                List<StOperand> repeated = elementsUpTo(")");
                Limit.ELEMENTS.check((long) count * repeated.size(), tokens.location());
                Collections.nCopies(count, repeated).forEach(elements::addAll);
            } else if (!tokens.at("]")) {
                elements.add(expression());
            }
            Limit.ELEMENTS.check(elements.size(), tokens.location());
        } while (tokens.accept(","));
        tokens.expect(end);
        return elements;
    }

    StOperand expression() {
        operators = 0;
        return level(0);
    }

    StTerm truth() {
        return expression().assignedTo(DataType.BOOL);
    }

    private StOperand inner() {
        return tokens.nested(() -> level(0));
    }

    private StOperand level(int level) {
        return level == LEVELS.size() ? unary() : chain(level(level + 1), level);
    }

    private StOperand chain(StOperand first, int level) {
        StOperand operand = first;
        while (LEVELS.get(level).contains(tokens.peek())) {
            Location location = countOperator();
            String operator = tokens.take();
            operand = StOperators.binary(operator.equals("&") ? "AND" : operator, operand, level(level + 1), location);
        }
        return operand;
    }

    private Location countOperator() {
        if (++operators > MOST_OPERATORS) {
            throw tokens.error("past the limit of " + MOST_OPERATORS + " operators in one expression");
        }
        return tokens.location();
    }

    private StOperand unary() {
        Location location = tokens.location();
        if (tokens.at("-", "+") && tokens.peek(1).matches("\\d[^#]*")) {
            return StLiterals.read(tokens.take() + tokens.take(), location);
        }
        if (tokens.at("NOT", "-", "+")) {
            return StOperators.unary(tokens.take(), tokens.nested(this::unary));
        }
        if (tokens.accept("(")) {
            StOperand operand = inner();
            tokens.expect(")");
            return operand;
        }
        if (StLiterals.isLiteral(tokens.peek())) {
            return StLiterals.read(tokens.take(), location);
        }
        if (StLexer.isName(tokens.peek()) && tokens.peek(1).equals("(")) {
            return call();
        }
        if (!StLexer.isName(tokens.peek()) || LEVELS.stream().anyMatch(level -> level.contains(tokens.peek()))) {
            throw tokens.unexpected("a value");
        }
        Access access = access();
        if (access.isWholeArray()) {
            throw new ModelException(
                    location,
                    "not supported: the whole array " + access.variable().name() + " in an expression");
        }
        return StOperand.of(read(access, location), !access.variable().bounds().isEmpty());
    }

    private StOperand call() {
        Location location = tokens.location();
        String function = tokens.take();
        if (!StOperators.isFunction(function)) {
            throw unsupportedCall(function, location);
        }
        tokens.expect("(");
        List<StOperand> arguments = new ArrayList<>();
        do {
            if (tokens.peek(1).equals(":=") || tokens.peek(1).equals("=>")) {
                throw tokens.error("not supported: named arguments of " + function);
            }
            var _ = countOperator();
            arguments.add(inner());
        } while (tokens.accept(","));
        tokens.expect(")");
        return StOperators.call(function, arguments, location);
    }

    static ModelException unsupportedCall(String name, Location location) {
        return new ModelException(location, "not supported: a call of " + name + ", which is no standard function");
    }

    private static StTerm read(Access access, Location location) {
        DataType type = access.variable().type();
        StTerm whole = new StTerm(
                type,
                store -> access.cell()
                        .apply(store)
                        .map(cell -> access.valueOf(cell, store))
                        .orElseGet(type::untracked),
                location,
                access.variable().flow());
        if (access.bit() < 0) {
            return whole;
        }
        return new StTerm(
                DataType.BOOL,
                store -> {
                    StValue value = whole.look(store);
                    return value instanceof StValue.Known(long number)
                            ? StValue.of((number >> access.bit() & 1) != 0)
                            : value;
                },
                location);
    }

    /** Whether the next token is all that is assigned, and names a variable of a type such as ANY. */
    boolean atGenericVariable() {
        return tokens.peek(1).equals(";")
                && variable(tokens.peek())
                        .filter(variable -> variable.declared().isGeneric())
                        .isPresent();
    }

    /** Whether the next token names a tracked array, and has no index. */
    boolean atWholeArray() {
        boolean ofAdapter = tokens.peek(1).equals(".");
        String name = ofAdapter ? tokens.peek() + "." + tokens.peek(2) : tokens.peek();
        return !tokens.peek(ofAdapter ? 3 : 1).equals("[")
                && variable(name)
                        .or(() -> names.constant(name))
                        .map(Variable::firstIndex)
                        .isPresent();
    }

    private Optional<Variable> variable(String name) {
        return Optional.ofNullable(temporaries.get(name)).or(() -> names.variable(name));
    }

    Access access() {
        Location location = tokens.location();
        String first = tokens.name();
        String dotted = first + "." + tokens.peek(1);
        boolean ofAdapter = tokens.at(".")
                && (variable(dotted).isPresent() || names.event(dotted).isPresent());
        String name = ofAdapter ? first + tokens.take() + tokens.take() : first;
        Optional<Variable> own = variable(name)
                .or(() -> names.event(name)
                        .map(cell -> new Variable(name, DataType.BOOL, List.of(cell), List.of(), location)));
        Variable variable = own.or(() -> names.constant(name))
                .orElseThrow(() -> tokens.at(".") && tokens.peek(2).equals("(")
                        ? unsupportedCall(dotted, location)
                        : new ModelException(location, "the name " + name + " is not declared"));
        if (variable.cells().isEmpty()) {
            Consumer<CellStore> check = untrackedSelectors(variable, location);
            Function<CellStore, Optional<Cell>> none = store -> {
                check.accept(store);
                return Optional.empty();
            };
            return new Access(variable, none, false, -1, own.isEmpty());
        }
        Long firstIndex = variable.firstIndex();
        if (firstIndex == null || !tokens.accept("[")) {
            Optional<Cell> only = Optional.of(variable.cells().getFirst());
            return new Access(variable, _ -> only, firstIndex != null, bit(variable.type()), own.isEmpty());
        }
        StTerm index = index();
        tokens.expect("]");
        Function<CellStore, Optional<Cell>> element = store -> {
            long number = store.number(index.code().apply(store), "an index", location);
            variable.requireElement(0, number, location);
            return Optional.of(variable.cells().get((int) (number - firstIndex)));
        };
        return new Access(variable, element, false, bit(variable.type()), own.isEmpty());
    }

    private StTerm index() {
        return inner().as(DataType.ANY).asPosition();
    }

    /** Reads any {@code .3} or {@code .%X3}. */
    private int bit(DataType type) {
        if (!tokens.accept(".")) {
            return -1;
        }
        String part = tokens.accept("%") ? "%" + tokens.take() : tokens.take();
        String number = part.replaceFirst("^%X", "");
        if (!number.matches("[0-5]?\\d|6[0-3]")) {
            throw tokens.error("not supported: the partial access ." + part);
        }
        int bit = Integer.parseInt(number);
        if (!type.mayBeIn(DataType.ANY_BIT) || bit >= type.bits()) {
            throw tokens.error("a value of type %s has no bit .%s".formatted(type.name(), part));
        }
        return bit;
    }

    /**
     * Reads the members and indices of a variable that is not tracked, and returns what checks the indices. Bounds that only a
     * type's file gives are not known, so an index there must be a literal, which 4diac itself checks.
     */
    private Consumer<CellStore> untrackedSelectors(Variable variable, Location location) {
        List<Consumer<CellStore>> checks = new ArrayList<>();
        boolean inMember = false;
        while (tokens.at(".", "[")) {
            if (tokens.take().equals(".")) {
                var _ = tokens.accept("%");
                var _ = tokens.take();
                inMember = true;
                continue;
            }
            do {
                StTerm index = index();
                int dimension = checks.size();
                if (!inMember && dimension < variable.bounds().size()) {
                    checks.add(store -> variable.requireElement(
                            dimension, store.number(index.code().apply(store), "an index", location), location));
                } else if (index.literal().isEmpty()) {
                    throw new ModelException(
                            location,
                            "not supported: a computed index within %s, whose bounds are not in its declaration"
                                    .formatted(variable.name()));
                }
            } while (tokens.accept(","));
            tokens.expect("]");
        }
        return store -> checks.forEach(check -> check.accept(store));
    }
}
