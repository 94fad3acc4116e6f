package org.reachline.tools.warmup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A place/transition net of separate rings of places, around each of which some tokens travel. */
record RingNet(int rings, int placesPerRing, int tokensPerRing) implements Exercise.Models {
    @Override
    public List<Path> writeTo(Path folder) throws IOException {
        String steps =
                IntStream.range(0, rings * placesPerRing).mapToObj(this::step).collect(Collectors.joining());
        String net = """
            <pnml><net id="net" type="http://www.pnml.org/version-2009/grammar/ptnet"><page id="page">
            %s</page></net></pnml>
            """.formatted(steps);
        Path file = Files.createDirectories(folder).resolve("rings.pnml");
        return List.of(Files.writeString(file, net));
    }

    private String step(int place) {
        int first = place - place % placesPerRing;
        return """
            <place id="p%1$d"><initialMarking><text>%3$d</text></initialMarking></place><transition id="t%1$d"/>
            <arc id="from%1$d" source="p%1$d" target="t%1$d"/><arc id="to%1$d" source="t%1$d" target="p%2$d"/>
            """.formatted(place, first + (place + 1) % placesPerRing, place == first ? tokensPerRing : 0);
    }
}
