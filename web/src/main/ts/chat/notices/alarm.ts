/** The sound and the vibration of an urgent announcement, as far as the browser allows them. */

const BEEPS_HERTZ = [880, 660, 880, 660, 880, 660];
const BEEP_SECONDS = 0.3;
const VIBRATION_MILLIS = [500, 200, 500, 200, 500];

let speaker: AudioContext | undefined;
let isSounding = false;

/** Safari lets a page sound only what a tap has once started. It then rests, for the battery. */
export function unlockAlarm() {
  if (speaker || typeof AudioContext === "undefined") return;
  const made = (speaker = new AudioContext());
  void made.resume().then(() => (isSounding ? undefined : made.suspend()));
}

export function soundAlarm() {
  // Before the first tap a browser refuses both, and Chrome logs an error too.
  if (navigator.userActivation?.hasBeenActive === false) return;
  navigator.vibrate?.(VIBRATION_MILLIS);
  unlockAlarm();
  const output = speaker;
  if (!output || isSounding) return;
  isSounding = true;
  const [tone, volume] = [output.createOscillator(), output.createGain()];
  const now = output.currentTime;
  tone.type = "square";
  volume.gain.value = 0.3;
  BEEPS_HERTZ.forEach((hertz, i) => tone.frequency.setValueAtTime(hertz, now + i * BEEP_SECONDS));
  tone.connect(volume).connect(output.destination);
  tone.onended = () => {
    isSounding = false;
    void output.suspend();
  };
  tone.start();
  tone.stop(now + BEEPS_HERTZ.length * BEEP_SECONDS);
  void output.resume();
}
