package org.reachline.model.language.syntax;

import java.util.List;
import java.util.stream.Stream;
import org.reachline.model.Location;

/** A sum or a product as written, to be worked out from left to right. */
public record Arithmetic(Operand first, List<Operation> rest) implements Operand {
    /** What can be done with two numbers. */
    public enum Operator {
        PLUS,
        MINUS,
        TIMES
    }

    /** An operator with the operand to its right. */
    public record Operation(Operator operator, Operand operand) {}

    @Override
    public Location location() {
        return first.location();
    }

    @Override
    public Stream<Operand> terms() {
        return Stream.concat(Stream.of(first), rest.stream().map(Operation::operand))
                .flatMap(Operand::terms);
    }
}
