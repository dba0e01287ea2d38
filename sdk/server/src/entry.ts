// The entry module of every application bundle. The bundler resolves `curlew:application` to `app.ts`.

import * as application from "curlew:application";
import { linkApplication } from "./link.js";

curlewRegisterApplication(linkApplication(application));
