import { render } from "preact";
import { takeFromAddress } from "../chat/entry/login";
import { Counter } from "./Counter";
import { open, refresh, state, trouble } from "./desk";

const REFRESH_MILLIS = 3_000;

function SignIn() {
  const submit = (event: Event) => {
    event.preventDefault();
    open(String(new FormData(event.currentTarget as HTMLFormElement).get("password")));
  };
  return (
    <main class="sign-in">
      <form class="card" onSubmit={submit}>
        <h1>Harbor desk</h1>
        {trouble.value && (
          <p class="problem" role="alert">
            {trouble.value}
          </p>
        )}
        <label class="field">
          This desk’s password
          <input name="password" type="password" autocomplete="current-password" required />
        </label>
        <p class="quiet">
          It is in <code>desk-password</code>, beside the desk’s start script.
        </p>
        <button class="primary">Open the desk</button>
      </form>
    </main>
  );
}

const Page = () => (state.value ? <Counter state={state.value} /> : <SignIn />);

const given = takeFromAddress("token");
if (given) open(given);
else void refresh();
setInterval(refresh, REFRESH_MILLIS);
render(<Page />, document.body);
