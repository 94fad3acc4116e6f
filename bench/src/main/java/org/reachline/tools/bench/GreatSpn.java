package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.reachline.model.language.ModelReader;
import org.reachline.tools.translate.GreatSpnWriter;

/** GreatSPN's decision diagrams, on one thread. Its time includes the semiflows from which it chooses its order. */
record GreatSpn() implements PeerChecker {
    private static final Pattern STATES = Pattern.compile("Cardinality\\(RS\\): +(\\d+)");

    @Override
    public String name() {
        return "GreatSPN";
    }

    @Override
    public List<String> programs() {
        return List.of("DSPN-Tool", "RGMEDD5");
    }

    @Override
    public void translate(Path model, ComparedAnswer answer, Path folder) throws IOException {
        checkArgument(ModelReader.looksLikeNet(model), "it is for PNML nets");
        Files.writeString(
                folder.resolve("net.net"),
                GreatSpnWriter.write(ModelReader.read(model).configurations().getFirst()));
        Files.writeString(folder.resolve("net.def"), GreatSpnWriter.NO_DEFINITIONS);
        Files.writeString(
                folder.resolve("count.sh"),
                "DSPN-Tool -nv -load net -pbasis -detect-exp -psfl -bnd && RGMEDD5 net -META -sat-impl\n");
    }

    @Override
    public List<String> searches(ComparedAnswer answer) {
        return List.of("sh count.sh");
    }

    @Override
    public Pattern result() {
        return STATES;
    }

    @Override
    public boolean agrees(MatchResult states, ComparedAnswer answer) {
        return new BigInteger(states.group(1)).equals(answer.states());
    }
}
