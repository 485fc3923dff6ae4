import { useSignal } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { t } from "../../common/i18n";
import { BadBadge, Badge } from "../entry/Badge";
import { ScanStep } from "../entry/ScanStep";
import { advice, signInToHostedDevice } from "../entry/signIn";
import { type Request, requestWithin } from "../model/requests";
import type { Session } from "../model/Session";
import { ActionButton } from "../ui/ActionButton";
import { Dialog } from "../ui/Dialog";
import { Icon } from "../ui/Icon";

const PATIENCE_MILLIS = 10_000;

/** Gets what a stock Matrix client asks for. The node keeps only a hash, so it is shown once. */
export function StockPassword({ session }: { session: Session }) {
  const password = useSignal<string | undefined>(undefined);
  const homeserver = useSignal(location.origin);
  const scanning = useSignal(false);
  const draw = async (request: Request, address = location.origin) => {
    password.value = (await request<{ password: string }>("POST", `${HARBOR}/password`)).password;
    homeserver.value = address;
    scanning.value = false;
  };
  const begin = async () => (session.hosts ? (scanning.value = true) : draw(session.request));
  return (
    <fieldset class="card">
      <legend>{t("Use another Matrix app")}</legend>
      <div class="stock-password" role="status">
        {password.value && (
          <dl>
            <dt>{t("Homeserver")}</dt>
            <dd>{homeserver.value}</dd>
            <dt>{t("User")}</dt>
            <dd>
              <bdi dir="ltr">{session.user}</bdi>
            </dd>
            <dt>{t("Password")}</dt>
            <dd>
              <bdi dir="ltr">{password.value}</bdi>
            </dd>
          </dl>
        )}
      </div>
      <p class="quiet">
        {password.value
          ? t("Enter these in that app now. The password is not shown again.")
          : t("It signs in here with a password. A new one replaces the last.")}
      </p>
      {session.hosted.value && (
        <p class="quiet">
          {t(
            "The gateway keeps that app’s key, and can then read your encrypted rooms. Their members are told so.",
          )}
        </p>
      )}
      <ActionButton class="action" act={begin}>
        <Icon name="key" /> {password.value ? t("Get another password") : t("Get a password")}
      </ActionButton>
      {scanning.value && (
        <HostedLogin
          user={session.user}
          hosts={session.hosts?.current.value?.hosts ?? []}
          use={draw}
          onClose={() => (scanning.value = false)}
        />
      )}
    </fieldset>
  );
}

/**
 * A password holds at one host only, and the page's own address may be a name that leads to any of
 * them. So this is the first host to answer at an address of its own, if there is one.
 */
async function addressOfOneHost(hosts: string[]): Promise<string> {
  if (hosts.includes(location.origin)) return location.origin;
  const answers = hosts.map((address) =>
    requestWithin({ address, millis: PATIENCE_MILLIS })("GET", "/login").then(() => address),
  );
  return Promise.any(answers).catch(() => location.origin);
}

interface HostedLoginProps {
  user: string;
  hosts: string[];
  use(request: Request, address: string): Promise<void>;
  onClose(): void;
}

/** A stock client cannot sign, so the node must keep a key for it. Only the badge can enrol one. */
function HostedLogin({ user, hosts, use, onClose }: HostedLoginProps) {
  const problem = useSignal<string | undefined>(undefined);
  const earlier = useSignal("");
  const read = async (text: string | Promise<string>) => {
    const badge = Badge.parse(await text);
    const address = await addressOfOneHost(hosts);
    const login = await signInToHostedDevice(badge, address, earlier.value.trim());
    if (login.user !== user) throw new BadBadge(t("That is someone else’s badge."));
    await use(requestWithin({ address, token: login.token }), address);
  };
  return (
    <Dialog title={t("Show your badge")} onClose={onClose}>
      <div class="entry">
        <label class="field">
          {t("Your last password, if you have had one")}
          <input
            value={earlier}
            onInput={(event) => (earlier.value = event.currentTarget.value)}
            aria-describedby="why-last-password"
            autocomplete="off"
            autocapitalize="off"
            spellcheck={false}
          />
        </label>
        <p class="quiet" id="why-last-password">
          {t("Without it, the other app cannot read your earlier private messages.")}
        </p>
        <ScanStep
          purpose={t(
            "The other app becomes a device of yours, and only your badge can allow that.",
          )}
          busy={false}
          problem={problem.value}
          onCode={(text) => read(text).catch((failure) => (problem.value = advice(failure)))}
          onProblem={(text) => (problem.value = text)}
        />
      </div>
    </Dialog>
  );
}
