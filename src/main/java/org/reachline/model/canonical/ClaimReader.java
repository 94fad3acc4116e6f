package org.reachline.model.canonical;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Fairness;
import org.reachline.model.StateFormula;
import org.reachline.model.canonical.ClaimFormat.Kind;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.store.NumberReader;

/** Reads the claims of one task. They share what the task holds once. Use once. */
final class ClaimReader {
    private final byte[] task;
    private final NumberReader in;
    private final Map<HashCode, SharedPart> parts = new HashMap<>();
    private final Map<SharedPart, StateFormula> formulas = new HashMap<>();
    private final Map<SharedPart, Fairness> lines = new HashMap<>();

    /** Those of the claim that is being read. */
    private final List<SharedPart> named = new ArrayList<>();

    /** Begins where the task's model ends. */
    ClaimReader(byte[] task, int start) {
        this.task = task;
        in = new NumberReader(task, start);
        if (!in.atEnd()) {
            in.readList(() -> SharedPart.of(in.readBytes())).forEach(part -> parts.put(part.digest(), part));
        }
    }

    List<Claim> claims() {
        List<Claim> claims = new ArrayList<>();
        while (!in.atEnd()) {
            claims.add(read());
        }
        return claims;
    }

    List<ClaimBytes> pieces() {
        List<ClaimBytes> pieces = new ArrayList<>();
        while (!in.atEnd()) {
            int start = in.position();
            var _ = read();
            pieces.add(new ClaimBytes(Arrays.copyOfRange(task, start, in.position()), List.copyOf(named)));
        }
        return pieces;
    }

    /** Returns bytes that are equal for two written claims if the same search judges both, as it does whatever a wait's bounds are. */
    static byte[] withoutBounds(byte[] claim) {
        NumberReader in = new NumberReader(claim);
        if (Kind.read(in) != Kind.LEADS_TO) {
            return claim;
        }
        byte[] start = {claim[0], (byte) Long.signum(in.readLong())};
        var _ = in.readLong();
        return Bytes.concat(start, Arrays.copyOfRange(claim, in.position(), claim.length));
    }

    private Claim read() {
        JobBudget.spend(1);
        named.clear();
        Kind kind = Kind.read(in);
        return switch (kind) {
            case HOLDS -> {
                List<StateFormula> operands = readFormulas();
                yield new Claim.Holds(operands.getFirst(), operands.getLast(), readScope());
            }
            case LEADS_TO -> {
                long least = in.readLong() - 1;
                long limit = in.readLong();
                List<StateFormula> sides = readFormulas();
                yield new Claim.LeadsTo(sides.getFirst(), sides.getLast(), least, limit, readScope());
            }
            case COUNT -> new Claim.Count(readFormulas().getFirst(), readScope());
            case FREE -> {
                Claim.Fault fault = ClaimFormat.FAULTS.get(in.readInt());
                List<StateFormula> operands = readFormulas();
                var _ = readScope();
                yield new Claim.Free(fault, operands.getFirst(), operands.getLast());
            }
            case BOUND -> new Claim.Bound(in.readList(() -> TaskReader.readSum(in)));
            default -> throw new IllegalArgumentException("a claim of the kind " + kind);
        };
    }

    private List<StateFormula> readFormulas() {
        boolean shared = in.readFlag();
        return in.readList(() -> shared
                ? formulas.computeIfAbsent(readPart(), part -> ClaimFormat.readFormula(new NumberReader(part.bytes())))
                : ClaimFormat.readFormula(in));
    }

    private ClaimScope readScope() {
        return new ClaimScope(
                in.readList(() -> ClaimFormat.PRESENCES.get(in.readInt())),
                in.readFlag() ? lines.computeIfAbsent(readPart(), ClaimReader::readLines) : Fairness.NONE,
                in.readFlag());
    }

    private static Fairness readLines(SharedPart part) {
        NumberReader in = new NumberReader(part.bytes());
        return Fairness.of(in.readList(() -> (StateFormula.Fires) ClaimFormat.readFormula(in)), in.readList(() ->
                (StateFormula.Fires) ClaimFormat.readFormula(in)));
    }

    private SharedPart readPart() {
        named.add(requireNonNull(parts.get(HashCode.fromBytes(in.readBytes()))));
        return named.getLast();
    }
}
