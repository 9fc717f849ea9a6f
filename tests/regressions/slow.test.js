import { registerScripts } from "./support/runner.js";

registerScripts("slow");
registerScripts("open", { expectsFailure: true });
