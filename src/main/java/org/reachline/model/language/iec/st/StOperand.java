package org.reachline.model.language.iec.st;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.reachline.model.language.diagnostic.ModelException;

/**
 * An expression that has been read, and still needs to know its place. In 4diac, a literal without a type takes the type that its
 * place expects, and that decides in which type the operations around it wrap around.
 *
 * @param declared its type when it stands alone, which is what the other operand of an operator expects
 * @param mayFail whether it has a division, an index or a selection. Such an operand is never skipped.
 * @param typing compiles it for an expected type, which is {@link DataType#ANY} if nothing is expected
 */
public record StOperand(DataType declared, boolean mayFail, Function<DataType, StTerm> typing) {
    /** Returns one that is the same in each place. */
    static StOperand of(StTerm term, boolean mayFail) {
        return new StOperand(term.type(), mayFail, _ -> term);
    }

    /**
     * FORTE works out every operand, also one of AND or SEL that decides nothing. To look at all of them would split a reaction
     * into more cases, so only one that may fail is worked out beforehand.
     *
     * @param expectations gives the type that is expected of each operand, from the one that is expected of the result
     */
    static StOperand combining(
            List<StOperand> operands,
            DataType declared,
            Function<DataType, List<DataType>> expectations,
            Function<List<StTerm>, StTerm> operation) {
        StOperand combined = new StOperand(declared, operands.stream().anyMatch(StOperand::mayFail), expected -> {
            List<DataType> types = expectations.apply(expected);
            List<StTerm> terms = new ArrayList<>();
            List<Consumer<CellStore>> before = new ArrayList<>();
            for (StOperand operand : operands) {
                StTerm term = operand.as(types.get(terms.size()));
                terms.add(operand.mayFail && !terms.isEmpty() ? term.keptBy(before::add) : term);
            }
            return operation.apply(terms).after(before);
        });
        return declared.isTracked() ? combined : combined.settled();
    }

    /** Compiles it now, since its place makes no difference. */
    StOperand settled() {
        return of(typing.apply(DataType.ANY), mayFail);
    }

    StOperand failingIf(boolean fails) {
        return new StOperand(declared, mayFail || fails, typing);
    }

    /** Throws {@link ModelException} if its operands do not go together in that place. */
    public StTerm as(DataType expected) {
        if (expected.isTracked()) {
            return typing.apply(expected);
        }
        // The type of a structure's member is not known, so any that makes sense will do.
        for (DataType guess : List.of(DataType.named("LINT"), DataType.named("ULINT"), DataType.named("LWORD"))) {
            try {
                return typing.apply(guess);
            } catch (ModelException _) {
                // The last guess names the fault.
            }
        }
        return typing.apply(DataType.ANY);
    }

    /** Also throws {@link ModelException} if it cannot be assigned to a variable of that type. */
    public StTerm assignedTo(DataType type) {
        return as(type).require(type);
    }
}
