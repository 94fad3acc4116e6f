package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.catalog.protocol.Group;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/** Each node is a letter, and a capital one runs on the machine of the small one. The first member leads. */
class MemberPlanTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            # claim                                      | members | appointed | displaced | quiet | gone | workers | next
            three grow on five machines                  | abc     | ''        | ''        | ''    | ''   | vw      | v
            three do not grow to four                    | abc     | ''        | ''        | ''    | ''   | vV      | ''
            an only member does not grow                 | a       | ''        | ''        | ''    | ''   | vwxy    | ''
            nothing grows while a member is in doubt     | abc     | ''        | ''        | c     | ''   | vw      | ''
            a successor comes before the removal         | abc     | ''        | ''        | c     | c    | v       | v
            then the silent member goes                  | abcv    | v         | ''        | c     | c    | ''      | c
            no successor is on the machine of a member  | abc     | ''        | ''        | c     | c    | AB      | ''
            a named member is never just removed         | abcde   | ''        | ''        | e     | e    | ''      | ''
            a displaced member returns                   | abv     | v         | c         | ''    | ''   | c       | c
            then the worker on its machine goes          | abzVWZ  | VWZ       | ''        | ''    | ''   | ''      | Z
            the leader is the last to be removed         | vabcdew | vw        | ''        | ''    | ''   | ''      | w
            no live member goes while another is in doubt| abcv    | v         | ''        | c     | ''   | ''      | ''
            """)
    void theNextChangeIsRight(
            String claim,
            String members,
            String appointed,
            String displaced,
            String quiet,
            String gone,
            String workers,
            String next) {
        MemberPlan plan = new MemberPlan(
                new Group(peers(members)),
                new Appointments("", names(appointed), peers(displaced)),
                members.substring(0, 1),
                names(quiet),
                names(gone),
                Set.of(),
                peers(workers));

        assertThat(plan.next(_ -> true).map(Peer::name).orElse("")).as(claim).isEqualTo(next);
    }

    @Test
    void noWitnessIsOnTheMachineOfAMemberThatMayReturn() {
        MemberPlan plan = new MemberPlan(
                new Group(peers("abc")),
                new Appointments("", Set.of(), List.of()),
                "a",
                names("c"),
                names("c"),
                Set.of(),
                peers("Cw"));

        assertThat(plan.witnesses()).isEqualTo(peers("w"));
    }

    @Test
    void aRecoveryNamesTheAppointedMembersOnlyIfTooFewNamedOnesAreLeft() {
        Optional<byte[]> noted = Optional.of(Cbor.write(new Appointments("", names("vw"), peers("d"))));

        assertThat(Appointments.of(noted, "recovered", new Group(peers("abcvw"))))
                .isEqualTo(new Appointments("recovered", names("vw"), List.of()));
        assertThat(Appointments.of(noted, "recovered", new Group(peers("avw"))).appointed())
                .isEmpty();
    }

    private static List<Peer> peers(String letters) {
        return letters.chars()
                .mapToObj(letter -> new Peer(
                        Character.toString(letter), "host", letter, Character.toString(Character.toLowerCase(letter))))
                .toList();
    }

    private static Set<String> names(String letters) {
        return peers(letters).stream().map(Peer::name).collect(Collectors.toSet());
    }
}
