package org.reachline.states.encoding.field;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.reachline.states.encoding.kernel.StatePrefix;
import org.reachline.states.encoding.structure.Basis;
import org.reachline.states.encoding.structure.Structure;

/** Chooses few and narrow fields for the places of a configuration. For one use by one thread. */
final class FieldChooser {
    /** Tables over the sources of an implied place stay small. */
    static final int MAX_SOURCE_WIDTH = 12;

    private final Structure structure;
    private final Supplier<Basis> basis;
    private final int[] guessedWidths;
    private final List<TokenField> fields = new ArrayList<>();

    /** The most tokens that each stored place can hold. */
    private final long[] capacities;

    private FieldChooser(Structure structure, int[] guessedWidths) {
        this.structure = structure;
        this.guessedWidths = guessedWidths;
        basis = Suppliers.memoize(structure::newBasis);
        capacities = new long[guessedWidths.length];
    }

    /** Returns fields that give each place once. */
    static List<TokenField> choose(Structure structure, int[] guessedWidths) {
        return new FieldChooser(structure, guessedWidths).choose();
    }

    /** The fields that come first are stored, so the wide ones come last. */
    private List<TokenField> choose() {
        BitSet single = new BitSet();
        single.set(0, guessedWidths.length);
        for (Structure.Group group : structure.groups()) {
            Arrays.stream(group.places()).forEach(single::clear);
            TokenField choice = new TokenField.Choice(group.places(), group.mayBeEmpty());
            if (group.apart()) {
                fields.add(choice);
            } else {
                storeUnlessImplied(choice);
            }
        }
        single.stream()
                .mapToObj(this::count)
                .sorted(Comparator.comparingInt(TokenField::width))
                .forEach(this::storeUnlessImplied);
        return fields;
    }

    /** A proven bound is used unless it is far looser than the guess. */
    private TokenField count(int place) {
        int provenWidth = StatePrefix.bitsFor(structure.bound(place));
        boolean proven = provenWidth <= Math.min(2 * guessedWidths[place] + 1, TokenField.Count.MAX_WIDTH);
        return new TokenField.Count(place, proven ? provenWidth : guessedWidths[place], proven);
    }

    private void storeUnlessImplied(TokenField field) {
        List<TokenField> implied = new ArrayList<>();
        for (int place : field.places()) {
            Optional<TokenField> found = basis.get().express(place).flatMap(equation -> implied(place, equation));
            if (found.isEmpty()) {
                store(field);
                return;
            }
            implied.add(found.get());
        }
        fields.addAll(implied);
    }

    private void store(TokenField field) {
        fields.add(field);
        for (int place : field.places()) {
            if (field.width() <= MAX_SOURCE_WIDTH) {
                capacities[place] = field instanceof TokenField.Count ? (1L << field.width()) - 1 : 1;
                basis.get().add(place);
            }
        }
    }

    private Optional<TokenField> implied(int place, Basis.Equation equation) {
        long most = equation.constant();
        for (int index = 0; index < equation.sources().length; index++) {
            most += Math.max(0, equation.factors()[index]) * capacities[equation.sources()[index]];
        }
        long bound = Math.min(most, structure.bound(place));
        return bound > Integer.MAX_VALUE
                ? Optional.empty()
                : Optional.of(new TokenField.Implied(place, (int) bound, equation));
    }
}
