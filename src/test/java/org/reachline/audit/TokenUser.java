package org.reachline.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.reachline.audit.Exchange.Kind;

/**
 * Makes and revokes tokens, a few for each name, and keeps trying them all. In the record, a submission's label stands
 * for the token and its owner for the name. For one thread.
 */
final class TokenUser {
    private static final int TOKENS_OF_A_NAME = 3;

    private final Recorder recorder;
    private final List<Exchange> made = new ArrayList<>();

    TokenUser(Recorder recorder) {
        this.recorder = recorder;
    }

    /** Tries a change at once on each member, since one with an old copy would miss it. */
    void takeTurn(String member, SplittableRandom random) throws IOException, InterruptedException {
        int choice = made.isEmpty() ? 0 : random.nextInt(12);
        if (choice < 2) {
            var token = new AuditedSubmission(
                    "token-" + made.size(), "guest" + made.size() / TOKENS_OF_A_NAME, "", Map.of());
            Exchange creation = post(recorder.api(), Kind.CREATE_TOKEN, member, token);
            if (creation.succeeded()) {
                made.add(creation);
                useEverywhere(creation);
            }
            return;
        }
        int age = random.nextInt(random.nextBoolean() ? made.size() : Math.min(made.size(), TOKENS_OF_A_NAME));
        Exchange creation = made.get(made.size() - 1 - age);
        switch (choice) {
            case 2 -> {
                if (post(recorder.api(), Kind.REVOKE_TOKENS, member, creation.submission())
                        .succeeded()) {
                    useEverywhere(creation);
                }
            }
            case 3 -> post(holder(creation), Kind.OVERSTEP, member, creation.submission());
            default -> use(member, creation);
        }
    }

    void useAllEverywhere() throws IOException, InterruptedException {
        for (Exchange creation : made) {
            useEverywhere(creation);
        }
    }

    private void useEverywhere(Exchange creation) throws IOException, InterruptedException {
        for (String member : recorder.members()) {
            use(member, creation);
        }
    }

    private void use(String member, Exchange creation) throws IOException, InterruptedException {
        long sent = System.nanoTime();
        Api.Reply reply = holder(creation).get(member, "jobs?owner=nobody");
        recorder.append(Kind.USE_TOKEN, creation.submission(), "", member, sent, reply);
    }

    private Exchange post(Api api, Kind kind, String member, AuditedSubmission token)
            throws IOException, InterruptedException {
        long sent = System.nanoTime();
        String path = kind == Kind.REVOKE_TOKENS ? "tokens/revoke" : "tokens";
        Api.Reply reply = api.post(member, path, AuditJson.line(Map.of("name", token.owner())));
        return recorder.append(kind, token, "", member, sent, reply);
    }

    private Api holder(Exchange creation) {
        return recorder.api().withSecret(creation.reply().path("token").asText());
    }
}
